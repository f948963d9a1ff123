# On ext4, `index/RESERVE` was freed too late for the start

**Found by** a model tester of the retained index.

**Symptom.** A pruned tablet with a damaged catalog on an ext4 disk without a free block failed each start with `mkdir salvage: no space left on device`.

**Cause.** `DiscardIndex` created that directory before it removed the file. The earlier tests ran on tmpfs and in memory, where a directory needs no block.

**Fix.** It removes the file first, also from an index that it does not retain.

That alone failed the case in 1 of 2 runs, with a second cause: a pruned log can still start at the genesis block. The salvage then merged its first file into the new log, which filled the disk.
A file that is moved to `orphans/` is now not merged at all unless the free space exceeds its size. The orphan pass merges it later.

**Cost.** Such a node is `recovering` until it has space or a peer.

**Tests.** `TestStoreWithHolesAndAMergeableLogRebuildsOnAFullDisk`, `cases/full_disks/damaged_index_on_full_ext4_prevents_start.py`.
