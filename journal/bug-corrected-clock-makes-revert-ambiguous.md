# After a clock is set back, a revert skips new writes

**Found by** a model tester, as a regression of [the fix for reissued writes](bug-revert-undoes-reissued-write.md). It is open.

**Symptom.** A tablet wrote once with a clock that was a day ahead, and five more keys after the correction. A revert from 1 s before those skipped all five as `ambiguous`.

**Cause.** A tablet keeps its writer until it restarts, and a revert takes each block from before its writer's hour for a reissue.

**Not tried.** Drawing a new writer at such a write. That must not add writers between the batches of a [reissue](bug-reissue-makes-later-revert-ambiguous.md), or for a clock that alternates.

**Test.** `TestKnownFaultWriteAfterAClockCorrectionCountsAsReissued`.
