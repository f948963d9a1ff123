# A retained index prevented a start on a nearly full disk

**Found by** a model tester of [the retention of a damaged index](damaged-table-discards-pruned-index.md).

**Symptom.** A pruned tablet with a damaged index, a log of 30 MiB and 2 MB of free space failed each start. It started with 35 MB.

**Cause.** No block of a pruned log can merge, so the salvage wrote each one again, staged or as an orphan, before it removed its file. The removal of the index used to free that space.
Only a running replica can ask a peer whether a retained index may be removed.

**Fix.**

- With a retained index and without room for twice its size, a log file with blocks that cannot merge is renamed to an orphan file. The reader of orphans now handles segments, copy files and packs of over 512 blocks.
  A file with a bad sector, with records past its valid length, or with a hard link in the log is salvaged as before.
- The start's own writes, about 50 KiB, use the space of `index/RESERVE`, which an earlier start has written.
- While the node catches up on a small disk, an orphan pass only merges.

**Wrong guess.** That the rename sufficed. The first orphan pass then staged the blocks beside their files, in the space that the retained index had freed, and the snapshot no longer fitted.
With 74 MB free, a reserve of 50 MiB and a state of 12 MiB on a link of 1 MB/s, the tablet was stuck without the third change and converged with it. A state of 20 MiB does not fit either way.

**Rejected.** A replica that connects before its salvage would announce an empty outbox, and every step of its start writes to the log.
The late salvage of `unreadable/` has to copy the device's own blocks, and those are what fills an offline tablet.
Removing the derived tables of the retained index frees only a few pages after a full disk has pruned the whole log.

**Cost.** 256 KiB of disk per node. The salvage reads such a file twice, and all its blocks stay until each has merged. Blocks that are not staged may be fetched again.
An earlier release does not read a renamed segment completely, so do not downgrade while `orphans/` exists.

**Not fixed.** A disk that refuses every write, even after the removal of a file, still prevents the start: `TestKnownFaultDamagedIndexPreventsAStartOnAFullDisk` is an expected failure.
An unpruned node rewrites each log file before it removes it, and the removed index may free less than that.

**A related report.** A relay that has filled its holes also refuses to start with a damaged index. That is intended: filled blocks are values of the index, so its log is not whole.

**Tests.** `TestPrunedStoreRebuildsOnADiskWithoutAFreeByte`, `TestMovedSegmentKeepsALocalWriteWithOneDamagedInstance`, `TestPowerLossDuringARebuildOnAFullDiskLosesNoOrphan`,
`TestRebuildOnAFullDiskLeavesItsSpaceToTheCatchUp`, `cases/damage/retained_index_prevents_start.py`, `cases/full_disks/damaged_index_on_full_disk_prevents_start.py`.
