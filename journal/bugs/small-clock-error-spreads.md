# A clock that was under a minute ahead spread to other keys

**Found by** a model tester of the change feed and reverts.

**Symptom.** A batch included one key from a tablet whose clock was 50 s ahead. On its other key it then beat an edit that was made 2 s later.

**Cause.** A superseded version up to 60 s ahead raised the time of the whole block, so that a batch usually had one version.

**Fix.** A block always has the time of the clock. Only the operation gets a later time. A key's history shows the time of the block, so that it still agrees with the feed.

**Rejected.** A smaller limit has the same fault for smaller errors. Raising the block only if all its operations need it still misleads a revert.

**A bug in the fix.** A batch's keys then got different versions with correct clocks, whenever one had been written in the same millisecond. A model tester's
checker of client records failed on that, and so would a program that follows the earlier manual. A batch now [waits](clock-lead-starves-batch.md) up to 0.5 s for the clock
(`TestBatchAfterARecentWriteHasOneVersion`). So a batch takes as much longer as the clock of its keys' last writer is ahead, up to 0.5 s.

**Cost.** About 2 bytes more after compression for an operation that follows its key's previous version within a millisecond or comes after a faster clock, and no back reference to such a version.

**Tests.** `TestFutureVersionAdvancesOnlyItsOwnKey`, `cases/clocks/small_clock_error_spreads_through_batch.py`.
