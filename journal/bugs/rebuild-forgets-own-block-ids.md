# A rebuild forgot the IDs of local blocks

**Found by.** A model tester of the storage core.

**Symptom.** After a rebuild and a snapshot, `after=CID` failed offline for a block of the device itself.

**Cause.** The snapshot stood in for the salvaged blocks by dot, and nothing recorded their IDs.

**Fix.** Before the orphan files are removed, the IDs of their merged local blocks enter the index.

**Still open.** The IDs of local blocks that were pruned before the rebuild were only in the discarded index, and need a peer: `cases/damage/rebuild_forgets_pruned_own_block_ids.py`.
Copying them from a retained index was not tried. It would miss those in the damaged table, and an ID that is copied before its block has merged again would end a wait too early.
A file outside the index would need the ID and the dot of every own block, written before each prune. That was rejected by reasoning: a prune must work on a full disk, and the fault is a 504 that `after=POSITION` avoids.

**Cost.** One index entry per such block.

**Tests.** `TestPrunedTabletRecognisesItsBlocksAfterARebuild`, `cases/damage/rebuild_forgets_own_block_ids.py`.
