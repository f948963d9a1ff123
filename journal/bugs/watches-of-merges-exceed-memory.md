# Watches of merged documents exceed a tablet's memory

**Found by** a model tester of limits.

**Symptom.** A tablet with 600 watches was killed at 256 MiB when it received concurrent patches of 1,000 documents.

**Cause.** Each watch remembered up to 8,192 versions of the merges that it had reported, so that a backlog did not merge a document once for each version.

**Fix.** A losing version reports the merge only if no live version is later in the log. That needs no table. A watch remembers only its last merge.

**Rejected.** Deferring the winner's event too would save one event. But a carrier can remove the later version without an event, and the winner would then have none.

**Other places.** A change feed keeps the table. A tablet has at most 4.

**Cost.** A backlog can report a merged document twice, at its winner and at its last version.

**Tests.** `cases/memory/watches_of_merges_exceed_memory.py`, `TestBacklogOfConcurrentPatchesIsMergedOnce`.
