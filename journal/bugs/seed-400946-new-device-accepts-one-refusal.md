# A new device served after one refusal of state

**Found by** the simulator, in seed 400946 of commit 3894c5d: `tablet4 serves, and lacks what relay1 had at first contact`. It has not been shown on real processes.

**Symptom.** A new tablet needed a block that relay0 could not read and relay1 had pruned. It began to download the state of relay1, and then served 48 blocks without it.
No write was lost, and the tablet had shown nothing before.

**Cause.** relay1 pruned a value of the download's view, and refused the next request. The following attempt gets a new view, and succeeds.
But `isBlockedByGap` took that one refusal, together with the report of relay0, for proof that relay1 could not send its history.
The [earlier fix](refused-state-ends-upload-barrier.md) of this mistake covered only uploads and devices that have served.

**Fix.** Whenever the verdict depends on a refusal of state, the refusals must span `minRefusalDuration`, 10 s. That now includes a new device whose peer has pruned an awaited block.
No other attempt was made.

**Limits.** As in the earlier fix, refusals by different peers for one block count together, and so do two transient ones that are 10 to 60 s apart.
Progress between them does not restart the series. A sender with an unreadable value can send changed keys on every attempt, and a new device would then wait for ever.

**Cost.** If one peer cannot read a block and a pruned peer refuses its state for good, a new device waits about 12 s longer, as computed from the backoff. Without a pruned peer it still waits 3 s.
A model tester measured 18 s in place of 5.6 s. With connections of 6 s that were 65 s apart, the device was not ready after 200 s. Each was one run.

**Tests.** `TestNewDeviceWaitsForAPrunedPeerThatRefusesItsStateOnce`. `TestNewDeviceWaitsForStateThatCrossesAGap` shows that lasting refusals still end the wait.
