# On a full disk the history of a key answered `damaged`

**Found by.** A model tester of the storage fixes.

**Symptom.** The request failed with 500 where it should have ended with a truncated version.

**Cause.** `ReleaseOldestFile` removes a log file before the pruning can commit its hole, so the read of a block found no file.

**Fix.** The store remembers the end of the removed files, and a history treats their blocks as pruned.

**Cost.** None. After a crash between the removal and the pruning, those blocks still count as damaged until they are pruned or fetched again.

**Tests.** `TestHistoryEndsAtAFileThatWasRemovedAheadOfPruning`.
