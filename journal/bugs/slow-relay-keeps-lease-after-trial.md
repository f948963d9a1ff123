# A slow relay keeps the lease after its trial

**Found by** a model tester of [an earlier fix](slow-relay-ends-fast-upload.md), with `cases/transfers/slow_relay_keeps_lease_after_trial.py`.

**How it showed.** A tablet forwarded 3,000 blocks at 500 kB/s, and a relay with the same blocks returned at 20 kB/s. After 75 s the root had 898 of 3,001 blocks. Without that relay it took 19.5 s.

**Cause.** An upload of that size runs under the lease. `chooseTrial` stopped it to measure the relay, and then excluded every tablet as a successor of a relay, so that trial could not be undone.

**Fix.** Only a tablet of unknown rate is excluded. One that was 1.5 times as fast gets the lease back, like any other peer.

**Rejected.** Not trying the relay, which is usually the faster one.

**Cost.** The trial still takes its time slice and the slow relay's drain of up to 20 s. A tablet that has been measured can now send a backlog that a slower relay would have sent.

**What remains.** The rate belongs to the connection. After a reconnect the relay keeps the backlog, as in `TestKnownFaultSlowRelayKeepsABacklogFromAFastTablet`.

**Test.** `TestLeaseReturnsToAFastUploadAfterTheTrialOfASlowRelay`.
