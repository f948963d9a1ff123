# A rebuild revived writes that had failed

**Found by.** A model tester of the storage core.

**Symptom.** A put and a delete failed with EIO and stayed absent across a restart. A later rebuild applied both.

**Cause.** The salvage read each segment to the end of its file, and ignored the valid length in the next header.

**Fix.** It ends at that length, unless a record beyond it shows that an earlier salvage has cut durable records off.

**Also checked.** The cut of a damaged log copied every segment with an excluded tail, and now uses the same test. The length is unknown if
a checkpoint has repacked the next segment and kept this one, or if that header and its copy are destroyed. The records are therefore [erased too](failed-write-stays-on-disk.md).

**Cost.** None.

**Tests.** `TestRebuildDoesNotReviveAWriteWhoseFsyncFailed`, `cases/damage/rebuild_revives_failed_writes.py`.
