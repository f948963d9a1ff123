# `LASTWRITE` forgot the previous writer

**Found by** a model tester of [`LASTWRITE`](kill-hides-lost-last-writes.md).

**Symptom.** A tablet wrote, made a backup, wrote again, was killed and lost its last segment. It reported 2 of its 3 lost writes.

**Cause.** The file had one entry. A backup starts a new writer, as do a jump of a relay's clock, a fork and a failed fsync. Its first write replaced the previous writer's entry before `OUTBOX` had that.

**Fix.** The file has one sector per writer. A sector is reused only when its writer has no unconfirmed block.

**Rejected.** Saving `OUTBOX` before the change would make that write wait for a checkpoint, and fail on a full disk.

**Cost.** 512 bytes per unconfirmed writer of one run. A write still overwrites one sector.

**Tests.** `TestLossOfTheLastWritesOfSeveralWritersIsReported`, `cases/backups/kill_after_backup_undercounts_lost_writes.py`.
