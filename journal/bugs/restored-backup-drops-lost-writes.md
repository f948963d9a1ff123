# A restored backup dropped an unacknowledged loss

**Found by** a model tester, as a lead. It was then reproduced on real processes, with release 4a49122.

**Symptom.** A tablet reported `lost_writes`. Its damaged disk was replaced by a backup and a restore, and the report was gone without `acknowledge-loss`.

**Cause.** The report is the file `LOSS`, since a rebuild discards the settings. A backup had only the index, the log, the orphans and the revocations.

**Fix.** The backup has the report as a file in `network/`, named by the digest of the device's name. A start under that name renames it to `LOSS`.

| Rejected, without an implementation | Reason |
|---|---|
| An entry `LOSS` in the archive | Earlier releases refuse an archive with an unknown entry outside those directories. Every device that the backup seeds would report the loss. |

**Limits.** A restore under another name, or of a backup by an earlier release, has no report. If the rename fails, the report appears only at a later start.

**Cost.** A loss that was acknowledged after the backup must be acknowledged again after the restore.

**Tests.** `TestBackupCarriesALossOnlyToItsOwnDevice`, `cases/backups/restored_backup_drops_lost_writes.py`.
