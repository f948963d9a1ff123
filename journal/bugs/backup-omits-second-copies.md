# A backup had only the damaged copy of an unreplicated write

A model tester of the operator's tools flipped one bit on an offline tablet, and moved it with `backup` and `restore`. An acknowledged photo was lost, although the original directory had its second copy.

**Cause.** A backup omits `copies/`, and did not read the records that it archived.

**Fix.** `Store.CheckFiles` precedes the backup, and its read restores the record in place from the second copy. Archiving `copies/` would have changed the archive format. The cost is in [bug-backup-copies-damage.md](backup-copies-damage.md).

**Tests.** `TestBackupRestoresARecordFromItsSecondCopy` and the case `backup_omits_second_copies`. A first version of the test damaged the second copy, which precedes its record in a segment. The check does not read or repair a second copy whose record is intact.
