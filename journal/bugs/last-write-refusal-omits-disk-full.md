# A refusal for lack of a `LASTWRITE` sector omitted `disk_full`

**Found by** a model tester of [the allocation of that sector](fifth-writer-fails-and-takes-effect.md), which caused it.

**Symptom.** After eight backups of an offline tablet, a put on a full disk got a plain `ErrStorage`, which means that it may be saved. It was not saved.

**Cause.** The allocation precedes the check for space, and did not convert the file system's error.

**Fix.** It returns `ErrDiskFull` for lack of space.

**Cost.** None.

**Tests.** `TestWriteWithoutSpaceForItsLastWriteSectorIsNotSaved`, `cases/full_disks/last_write_refusal_omits_disk_full.py`.
