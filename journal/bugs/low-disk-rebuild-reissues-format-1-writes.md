# A rebuild on a low disk reissued intact format 1 writes

**Found by** a model tester of the retained index. It was a regression of [the rebuild on a full disk](retained-index-prevents-start.md).

**Symptom.** With 70 MB of 200 free, the offline writes of the first release got new block IDs, although the relay had every ancestor. A read with their position failed with 504.

**Cause.** The orphans stayed unstaged during the catch-up. A snapshot asks its sender only about the format 1 parents of staged blocks, so the parent ended in the hole without a mark.

**Fix.** `MergeOrphans` stages a batch with an own write and a format 1 block or parent, if that leaves the reserve free.
Asking the witness afterwards was rejected: it may have merged a parent that the snapshot lacks.

**Not reproduced.** By reading, the writes are still reissued if a snapshot precedes their staging, or if they follow another tablet's unreplicated format 1 blocks in an earlier batch.
Two runs that started with 2 MB free, and got space just before the reconnect, passed.

**Cost.** Those batches take space from the catch-up.

**Test.** `cases/upgrades/low_disk_rebuild_reissues_format_1_writes.py`.
