# `--until-current` passed while a retained index had the only copy

**Found by** a model tester of storage faults.

**Symptom.** A relay was restored from an old backup, and one bit flipped in the index of a pruned tablet. The tablet retained that index and caught up. The check before a wipe then passed, although only that index had 20 orders.

**Cause.** The check asked peers about the merged and the staged blocks. Only a backup looked into a retained index.

**Fix.** The wait ends with the backup's check, and fails with `ErrDamaged` until those values are exported and imported.

**Cost and limits.** It reads a retained index once per call, about 1.2 s for 300,000 keys. Like the backup, it only warns if that index is unreadable, and misses the values that the export omits as possibly purged.

**Tests.** `TestBackupIsRefusedUntilTheValuesOfARetainedIndexAreImported`, `cases/confirmations/until_current_ignores_retained_index.py`.
