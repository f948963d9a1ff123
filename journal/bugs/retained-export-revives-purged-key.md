# The export of a retained index listed a value that the fleet had deleted and purged

**Found by** a model tester of the retained index.

**Symptom.** An index of the first release was retained at the upgrade. The fleet later purged a deleted key, and the import of the export revived it.

**Cause.** Only a dot told the export that a version was merged. A format 1 version has none, nor has one whose state entry is damaged, and a key without a live version counted as never merged.

**Fix.** Once the node has merged a purge, the export omits a write without a dot if its block is merged, or if a hole may hide it. The node logs the count and the first keys.
Purge markers cannot decide that, since they are collected, and a listing voids them.

**Cost.** With such a hole, the last copy of a value that nobody has deleted is omitted too (`TestKnownFaultUnmergedRetainedVersionCountsAsPurged`).

**Tests.** `TestRetainedVersionWithoutADotMayBePurgedOnlyIfItMayBeMerged`, `cases/damage/retained_export_revives_purged_key.py`.
