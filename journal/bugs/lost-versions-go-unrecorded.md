# A purge removed the copies of lost versions that their record had missed

**Found by** a reading of [the fix that added that record](first-purge-spreads-loss-of-layer-values.md).

**Symptom.** A tablet gives up values of a damaged layer file, and the dataset has a purge. A returning holder then takes them for purged, and removes its intact copies.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The record dropped the hashes after the first 1,024. | It takes all of a list or none. A tablet keeps the values that it cannot record, and a peer's list that does not fit ends the connection before its state. The limits are 16,384 and 65,536. |
| Layers came without the record. | It precedes their offer too. A rebuilt store gets the counts of those versions only with a peer's state, and so with the record. |
| A relay that knew every block did not consult the record, although a filled hole brings no version back. | Both sides of a merge consult it first. |
| Release 2bb644c skips the message. | It gets no snapshot from a node that has a record, and also a purge or a tombstone retention. |

So a tablet [in a dataset with purges](purge-spreads-loss-of-layer-values.md) now gives up destroyed values too, and can refill an emptied relay.

**Still open.** A node of 2bb644c that takes the state before the first purge, from a node without that retention, can pass it on afterwards. Its receiver cannot tell that from a purge.
Refusing it every state after a loss would close that, but would stop it for good in a fleet that never purges, which is the default.

**Cost.** Up to 330 kB before each snapshot or offer, which a connection must outlast. A purged version matches a record of 16,384 hashes with a probability of 1 in 262,144, and then stays.
A tablet with more destroyed values, and a node of 2bb644c in such a fleet, wait.

**Tests.** `TestEveryAbandonedVersionIsRecorded`, `TestLostVersionsOfAPeerAreRecordedOrRefused`, `TestLayersBringTheLostVersionsOfTheirRelay`, `TestRelayWithEveryBlockRemovesNoLostVersion`,
`TestEarlierReleaseGetsNoStateWithLostVersionsAndPurges`, `purge_spreads_loss_of_layer_values`. The earlier release is imitated by its capabilities.
