# A backup that did not start counted as an export

**Found by** a model tester that read [the fix for a neighbour with an uplink](neighbour-with-uplink-blocks-recovery.md). It was reproduced in a Go test, not on real processes.

**Symptom.** After a backup had failed before any output, a tablet's offline writes counted as sent, so that a wiped neighbour would wait for them.

**Cause.** `Backup` called `RecordExport` whatever `StartBackup` returned. `ExportHistory` did the same after `NewTraversal`.

**Fix.** Both call it only after a successful start. A later failure still counts, since its partial output may have the writes.

**Cost.** None.

**Test.** `TestOnlyAStartedBackupCountsAsSendingOfflineWrites`. The change to `ExportHistory` has no test.
