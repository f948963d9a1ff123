# One bad sector in the log failed every backup

**Found by.** A model tester of the storage core.

**Symptom.** After one page of a log file had become unreadable, each backup failed with `EIO`, also after the repair of its blocks and after a restart. `verify` reported no problem.

**Cause.** A backup copies whole files. The node reads the records of a bad page from their copies or from a repair file, and never rewrites the page, since a write of part of it fails too.

**Fix.** `Store.StartCheckedBackup` finds the unreadable pages, and moves their files behind the checkpoint, where only the packs are read. It then builds a replacement for each page
from the valid bytes of the current packs in it. The archive takes a replacement only if the read of that page fails. A page that becomes bad later still fails that backup.

**Rejected.** Zeros for each unreadable page would lose an unreplicated write whose second copy is in `copies/`, which a backup omits, and would hide a page that fails after the check.
Overwriting the page in the store would destroy its bytes after a transient error, and would race with appends.

**Cost.** A backup reads the log three times instead of twice. That time was not measured.

**Tests.** `TestBackupWithOneBadPageIsComplete`, `TestBackupOmitsABadPageOnlyAfterItsRepair`, `TestBackupFailsIfAPageBecomesBadAfterItsCheck`, and the case `bad_sector_in_segment_fails_backups`.
