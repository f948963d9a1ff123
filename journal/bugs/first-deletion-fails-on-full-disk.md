# A first deletion on a full disk failed and took effect

**Found by** a model tester of [`LASTWRITE`](kill-hides-lost-last-writes.md).

**Symptom.** A device's first write was a deletion with 0 free bytes. It returned 507, and the key was deleted.

**Cause.** The record fitted in the allocated part of the log, but the first write also had to create `LASTWRITE`.

**Fix.** A start allocates four sectors of the file.

**A failed attempt.** With eight sectors here and in `REFUTED`, the 2 MiB disk of `TestSalvageOfTheLastSegmentFitsOnASmallDisk` ended a segment earlier.
The last one then had a single record, and the test's damage left none of the orphans that it expects.

**Limit.** A saved write still returns `ErrStorage` if the disk has no byte left for an overwrite on a file system that copies on write
(`TestKnownFaultFailedWriteTakesEffectOnAFullCopyOnWriteDisk`). [A fifth unconfirmed writer](fifth-writer-fails-and-takes-effect.md) had the same effect.

**Cost.** 2 KiB, and two fsyncs in the first start.

**Tests.** `TestFirstWriteNeedsNoSpaceForTheLastWriteFile`, `cases/full_disks/first_deletion_on_full_disk.py`.
