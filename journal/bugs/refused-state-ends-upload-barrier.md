# One refusal of state ended the wait for an upload

**Found by** the model that fixed [unreadable blocks](unreadable-block-ends-upload-barrier.md), as a limit of that fix. It was then reproduced on real processes.

**Symptom.** A wiped tablet had shown `done`, and returned `open`. The connected holder of that write could send neither one block nor its state for 22 s.

**Cause.** Any refusal on the connection made a gap final: also one from before the gap, and the one with which a peer says that it can read the block again.

**Fix.** The record of each awaited block has the times of its first and last refusal. An upload ends, or the target of a device that has served is unreachable, only once those are 10 s apart.
A probe precedes the second request, so a block that has become readable is fetched instead. The record outlasts the connection, so a reconnect does not restart the wait.

**Rejected, without an implementation.** Waiting for as long as the holder is connected. One tablet with a destroyed block would then stop every recovery in the fleet.

**Limits.** A holder whose fault outlasts the second request, 30 s after its first report, counts as out of reach; after a reconnect that can be 25 s.
Refusals by different peers for the same block count together. So did refusals that were minutes apart, which was [a bug](expired-refusal-ends-upload-barrier.md).

**Cost.** A replaced disk waits 30 s for a block that is lost for good, instead of 15 s.

**Tests.** `TestReplacedDiskWaitsForAHolderThatRefusesItsStateOnce`, `TestPersistentRefusalsEndAnUploadAcrossReconnects`, `cases/readiness/refused_state_ends_upload_barrier.py`.
