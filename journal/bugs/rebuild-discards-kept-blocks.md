# A rebuild of the index discarded own blocks that `drop-staged` had kept

**Found by** a model tester of the kept blocks.

**How it showed.** One bit flipped in an unrelated part of the index. After the automatic rebuild the export of staged writes was empty, without `lost_writes`.

**Cause.** Staged, kept and unplaced packs are mutations of the index, and the salvage reads only merged packs.

**Fix.** Before it marks the index for removal, the store copies the readable own blocks of those packs to `staged-copy/`. The salvage first stores them as kept packs.
Kept blocks that do not fit, or that were counted and have become unreadable, are reported as lost.

**Rejected without a trial.** Orphan files: the node would reissue the blocks, and would not serve offline. Staging them again: that is [slow](kept-staged-blocks-delay-convergence.md).
Replaying the mutations of the log: pruning removes them, and the salvage would have to follow each deletion. A second copy from the drop on: it needs space, and its own erasure.

**Left open** were a full disk, an index that does not open, and a node with orphans. [A later fix](rebuild-still-discards-staged-blocks.md) covers them, and adds the second copy.

**Cost.** A rebuild reads all staged packs once, and writes the own blocks three times. Own staged blocks become kept ones, which a peer sends again.
A crash during the restoration can store a pack twice, which `kept_blocks` counts twice.

**Tests.** `cases/damage/rebuild_discards_kept_blocks.py`, `TestRebuildKeepsOwnStagedAndKeptBlocks`.
