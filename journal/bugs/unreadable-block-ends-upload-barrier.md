# An unreadable block ended the wait of a replaced disk

**Found by.** A model tester of the upload barrier.

**Symptom.** A wiped tablet or relay was ready after 2 to 3 s and returned an older value, while the connected holder of the newer one could not read one block. The value returned 12 s later, as state.

**Cause.** A gap ended an upload, or made a target unreachable, after 3 s. The state that crosses the gap is requested after 15 s.

**Fix.** For an upload, and for the targets of a device that has served before, a gap counts only once its peer has refused its state. That was already the rule for a pruned block.

**Limits.** Any refusal counted, also one whose cause passed, which was [a bug](refused-state-ends-upload-barrier.md).

**Cost.** Such a device waits at least 15 s for an unreadable block. A new device still waits 3 s.

**Tests.** `TestReplacedDiskWaitsForTheStateBehindAnUnreadableBlock`, `cases/readiness/unreadable_block_ends_upload_barrier.py`, `cases/readiness/replaced_relay_accepts_gap_before_own_writes.py`.
