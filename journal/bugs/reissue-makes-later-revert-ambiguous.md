# After a reissue, a revert skipped the device's new writes

**Found by** a model tester, as a regression of [the fix for reissued writes](revert-undoes-reissued-write.md).

**Symptom.** A tablet reissued a burst of writes, and its app then overwrote five keys. A revert from 1 s before that skipped all five as `ambiguous`, in a fleet without an earlier release.

**Cause.** The reissue drew a writer of the next hour, and the store kept it for new writes. A revert takes each block from before its writer's hour for a reissue.

**Fix.** When a reissue or a late salvage has succeeded, the next write draws a new writer if the current one is of a later hour.

**Rejected, not built.** Making that check at every write, or after a failed reissue too. Writes between the batches or retries of a reissue would then add two writers each time, and the outbox keeps only 16 confirmed entries of each kind.

**Limit.** A write that was made while the reissue ran, or before a failed one was repeated, still had its writer. [A later fix](corrected-clock-makes-revert-ambiguous.md) makes that check at every write, up to a limit.

**Cost.** One more writer after such a reissue.

**Tests.** `TestRevertUndoesANewWriteAfterAReissue`, `cases/reverts/reissue_makes_later_revert_ambiguous.py`.
