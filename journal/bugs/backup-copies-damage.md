# A backup copied damage, and verify missed it in the index

A model tester of the operator's tools flipped one bit in a relay's log. `backup` replaced the previous file and exited with 0, and the restored relay showed 0 of 500 orders. After a flip in an index table, `verify` reported no problem.

**Cause.** The archive hashed whatever bytes it read, and `verify` read the index through Pebble's cache.

**Fix.** `index.DB.CheckTables` checks each live table from its file, including the value blocks, which Pebble's `ValidateBlockChecksums` omits. `verify` calls it. A backup first calls `Store.CheckFiles`, which also reads every merged pack of the log. Damage starts the usual repair, and the backup fails with `ErrDamaged` before any output.

**Not covered.** The first check omitted [`orphans/` and the records without merged blocks](backup-copies-damaged-staged-record.md). It misses damage that arises between the check and the copy.

**Cost.** A backup reads the log and the index twice. A node with unrepaired damage refuses a backup, where it used to warn of known damage.

**Tests.** `TestBackupRefusesADamagedLog`, `TestDamageInACachedIndexTableIsFound`, and the cases `backup_copies_damage_silently` and `verify_misses_index_damage`.
