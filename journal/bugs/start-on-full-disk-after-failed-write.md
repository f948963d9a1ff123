# After a failed large write and a kill, a node did not start on a full disk

**Found by.** A model tester of the storage fixes.

**Symptom.** The start failed with "rewrite the records: no space left on device", on tmpfs.

**Cause.** A regression of [the rewrite after a failed fsync](restart-after-failed-fsync.md). The extent of a large record is sparse until its copy is written. If the
record's write fails, the next record follows that hole. The start rewrote every sector up to the last record, and so had to allocate the hole.

**Fix.** The rewrite skips the sectors of an extent that hold only zeros. Zeros inside a record are still rewritten.

**Not changed.** On a copy-on-write file system such as btrfs, any rewrite needs space. A node that was killed right after a write does not start there while the disk is full,
since it could otherwise show and confirm records that are not durable.

**Cost.** None.

**Tests.** `TestStartWritesNothingToTheUnusedPartOfAnExtent`, `cases/full_disks/killed_node_cannot_start_on_full_disk.py`.
