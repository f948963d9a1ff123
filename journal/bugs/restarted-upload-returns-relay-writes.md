# A resumed upload of state returns the relay's own writes (open)

**Found by** a model tester of the core.

**Symptom.** A relay takes a tablet's state, the tablet receives 3 MB of that relay's writes meanwhile, and then restarts. It uploads 7.9 MB instead of 4.8 MB. No data is at risk.

**Cause.** `Download.fetchRanges` refreshes a finished key range against exactly its old target. A key that the refresh lists replaces the downloaded one, so it must have all of its versions. The receiver's own log and context therefore select nothing.

**Why it is open.** Two fixes were considered, and neither was written.

- The sender could omit the content of each version that the receiver's context counts. A count is no proof: after a clone it also covers blocks that the receiver has never seen, and the receiver may have overwritten and pruned a version that it did merge.
- The request could name the receiver's heads as a second base, which is proof by hash, for contents only. That needs a capability in the protocol, a walk from two bases on the sender, and a fetch of each content that the receiver no longer has.

**Tests.** `restarted_upload_returns_relay_writes` is an expected failure.
