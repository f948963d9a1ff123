# A watch missed the removal of a false conflict

**Found by** a model tester of the upgrades.

**Symptom.** A mirror kept 99 conflicts that a state merge had removed, with no event and no end of the watch.

**Cause.** A watch finds the keys of a hole by their new entries. A merge voided the cursors only if it appended no hole.

**Fix.** A merge that removes a version of a key and adds none counts as a correction.

**Other places.** A removal in a purge already did.

**Cost.** Such a watch gets 410, and scans again.

**Tests.** `TestStateMergeThatOnlyRemovesAConflictIsACorrection`, `conflict_watch_misses_corrected_conflicts`.
