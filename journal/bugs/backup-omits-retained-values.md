# A backup silently omitted the values of a retained index

**Found by** a model tester of the retained index, by reading.

**Symptom.** A backup succeeded while `index.retained-N` had the last copy of values, so a restore lost them.

**Cause.** The archive has only the log, the current index and the orphans.

**Fix.** `Backup` fails with `ErrDamaged`, and names the directory and the remedy, while a discarded index has a write that the export would list. An import or a catch-up ends that.
If the index is unreadable, the backup goes on and the node logs a warning.

**Rejected without a build.** Archiving the directory changes the format, and its files may have bad sectors. Refusing whenever it exists would stop the backups of a node that has caught up with everything.

**Cost.** While such an index exists, each backup reads its state. A node that lacks its values takes no backup until they are imported.

**Test.** `TestBackupIsRefusedUntilTheValuesOfARetainedIndexAreImported`.
