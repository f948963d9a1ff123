# `drop-staged` kept a write that the device had imported

**Found by** a model tester of [the fix that keeps own writes](drop-staged-loses-own-writes.md).

**How it showed.** A wiped tablet exported and imported its staged write, and another device edited that key. The drop kept the block, so each later export listed the old value.

**Cause.** The search for the device's later write read only live versions. It also compared only times, which unit tests showed to be wrong in two more ways:
an import with a slow clock did not count, and at the maximum time an earlier write did, so the drop lost the staged one.

**Fix.** The drop follows the superseded versions of the key through the log, down to the time of the staged write. That runs without the commit lock.
Where the times prove nothing, a live version with equal content counts if it is not older or is from this run.

**What remains.** The search ends at a block that is pruned or came in a snapshot, and at a purged key. [A later fix](imported-kept-blocks-stall-until-current.md) records the import instead.

**Cost.** A drop reads one block for each version that is newer than a kept write of its key.

**Tests.** `cases/damage/drop_staged_keeps_imported_writes.py`, `TestDropStagedRemovesAWriteWhoseReplacementIsSuperseded`, `TestDropStagedRemovesAWriteThatWasImportedWithASlowClock`, `TestDropStagedKeepsAWriteAtTheMaximumTime`.
