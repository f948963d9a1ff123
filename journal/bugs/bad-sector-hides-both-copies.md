# One bad sector hid both instances of a write

**Found by** a model tester of the storage core, on ext4 over a block device with read errors.

**Symptom.** An offline tablet had one unreadable sector in its last segment. It reported `lost_writes`, and the intact copy of the write stayed in `unreadable/`.

**Cause.** Every reader assumed that a bad sector costs one page. A buffered read fails for its whole folio, which the tester measured as 4 to 64 pages, and a retry fails in the same way.
A record and its copy can be adjacent in one segment. The copy files and the index's catalog are separate files from their originals, but lost more than one page too.

**Fix.** On Linux and Android, each file of `fileutil.Disk` repeats a read after `EIO` page by page, through a second descriptor with `O_DIRECT`. Without a free descriptor, the error does not count as damage.

**Rejected,** by reasoning:

- The same retry in `RetryFS`. The backup and the reads of the copy files do not pass through it.
- `FADV_DONTNEED` with `FADV_RANDOM`. Another reader can create the folio again, and the eviction drops cached pages that the disk may no longer deliver.
- `O_DIRECT` on the same descriptor. It fails concurrent unaligned reads and writes.

**Limits.** Nothing changes without `O_DIRECT` or `/proc`, or on other systems, whose caches were not measured.

**Cost.** One more read of the bad sector for each read that includes it.

**Tests.** `cases/damage/bad_sector_hides_both_copies.py`, which needs large folios to fail, and `TestDirectRetryReadsThePagesOfAFailedFolio`.
