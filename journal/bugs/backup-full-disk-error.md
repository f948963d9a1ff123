# A backup on a full disk was an internal error

A model tester of access control got 500 `internal` from `GET /v1/backup` on a full disk, where 507 `storage` is documented.

**Cause and fix.** `StartBackup` returned the file system's error unclassified. It now wraps it in `ErrStorage`, at no cost.

**Tests.** `TestBackupOnAFullDiskIsAStorageError` and the case `backup_on_full_disk_is_internal_error`.
