# A missing index beside an empty log opened as a new one

**Found by.** A model tester of the latest fixes. The second symptom was a lead from reading the code, which a unit test confirmed.

**Symptom.** An idle tablet with `--retention-age` had erased every log file, and then lost `index/`. After its relay was wiped and revoked, `unreplicated_blocks` was 0 for the only copy of its writes.
If only both catalogs were missing, the start removed the tables, which may have the last copy of values.

**Cause.** Only a log file showed that an index had existed. Without one, no rebuild ran, so nothing restored the outbox or retained the tables.

**Fix.** A missing catalog is also corruption if the index directory has a table, or if `OUTBOX` has an entry. Both are written only after a log file, so an interrupted first start has neither.
`OUTBOX` does not count in the phase after a rebuild has removed the index, which restores the outbox itself.

**Rejected.** The outbox rule in every phase: the rebuild's own new index would count as corrupt.

**Cost.** A start with an empty log reads `OUTBOX` once more. A pruned relay without both catalogs now refuses to start, as it does with a log file.

**Tests.** `TestTablesWithoutCatalogSurviveBesideAnEmptyLog` and `TestMissingIndexBesideAnEmptyLogKeepsConfirmedWritesInTheOutbox`.
The case `empty_log_rebuild_forgets_confirmed_writes` removes the last log file itself. The tester's version waited for an erasure that leaves none, and that set-up failed in 3 of 3 later runs, with and without the fix.
