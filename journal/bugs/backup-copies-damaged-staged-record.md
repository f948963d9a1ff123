# A backup copied damage in log records without merged blocks

**Found by.** A model tester of the backup fixes.

**Symptom.** After a flipped bit in a large staging record, `verify` and `backup` succeeded. The restored pruned node discarded its index and stayed `joining`.

**Cause.** Both checks walked log positions, so they never read a record without merged blocks, or an orphan file. A replay needs every record after the checkpoint.

**Fix.** `CheckFiles` and `Verify` run the replay's own reader over the segments after the checkpoint. If it fails, they checkpoint, since the effects are still in memory.
The backup then succeeds, and `verify` reports the record once. A damaged orphan file fails both, until its orphans are merged, reissued or dropped.

**Rejected.** A checkpoint before every backup needs free space, and `verify` would still miss the damage.

**Cost.** Both read those segments once more, and a checkpoint waits meanwhile.

**Tests.** `TestDamageToARecordWithoutBlocksIsFound`, `TestDamageToAnOrphanFileIsFound`, `cases/backups/backup_copies_damaged_staged_record.py`.
