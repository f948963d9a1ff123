# The first start after an upgrade deleted a damaged pruned index

**Found by** the model that wrote [the retention of such an index](damaged-table-discards-pruned-index.md), by reading.

**Cause.** An index of an earlier release or of a backup has no `HEADS`, and the start took that for an index without holes.

**Fix.** A start that has loaded an index leaves `RELEASED` in it. An index with tables and neither file gets an empty `HEADS` before its discard, so it is retained.

**Rejected.** A search for gaps in the log misses a snapshot that no block follows. A refusal would also stop relays with a whole log.

**Cost.** That index stays until an operator deletes it, and makes an erasure overdue. [A later fix](upgrade-retains-unpruned-index.md) removes one that provably has no holes.

**Second path.** Such a start also replaced an `index/` with unreadable entries, since no `HOLES` existed, and a later one removed it.
It now refuses unless `REFUTED` exists, which each start of this release creates. A node without holes then needs an operator too.

**Tests.** `TestUnreadableIndexOfAnEarlierReleaseIsKept`, `TestIndexOfAnEarlierReleaseIsRetainedAtItsFirstStart`, `TestLoadedIndexWithoutHolesIsNotRetained`.
