# WaitUntilReady failed on a device that had just been granted the default dataset

**Found by** CI, once, in `TestReturningTabletAwaitsNoHolderThatHasLeft`.

**Symptom.** `unknown dataset: this node has left "default"`.

**Cause.** The test opened a device and then signed its grant. A device that connects in between learns that `default` has a descriptor, and erases its empty copy, which ends the calls on it.
That error is right while the device has no grant, so the test was wrong. It is wrong once the grant has arrived, which also happens to an app whose first peer is a neighbour that lacks the grant.

**Fix.** `WaitUntilReady` waits for the reopening if the statements grant the dataset. The tests grant before they open a device.
A first attempt also waited while the device had no grant at all. `TestTabletFindsItsDatasetsFromOneSeed` expects an error there, which tells an app why it gets no data.

**Cost.** None.

**Tests.** `TestWaitUntilReadyOutlastsALateGrantOfTheDefaultDataset`.
