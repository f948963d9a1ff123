# A slow upload of a large block closes a connection between relays

**Found by** a model tester of the scheduler, who read [an earlier fix](resumed-sender-repeats-large-block.md). Only a Go test has shown it.

**How it showed.** A tablet had uploaded a part of a 1 MB block when another relay began to push it. The receiver closed that relay's connection.

**Cause.** Of two connections with the same large block, the one that was 32 KiB behind was closed, whatever else it carried.

**Fix.** A tree edge between relays is closed only if it was preempted. The tablet's connection is closed once the relay overtakes it.

**Cost.** The part that the tablet had sent arrives twice.

**Test.** `TestUploadOfTheSameLargeBlockCutsNoRelay`.
