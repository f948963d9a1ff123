# A rebuild forgot the IDs of local blocks

**Found by.** A model tester of the storage core.

**Symptom.** After a rebuild and a snapshot, `after=CID` failed offline for a block of the device itself.

**Cause.** The snapshot stood in for the salvaged blocks by dot, and nothing recorded their IDs.

**Fix.** Before the orphan files are removed, the IDs of their merged local blocks enter the index.

**Also checked.** The IDs of local blocks that were pruned before the rebuild were only in the discarded index, and still need a peer.

**Cost.** One index entry per such block.

**Tests.** `TestPrunedTabletRecognisesItsBlocksAfterARebuild`, `cases/rebuild_forgets_own_block_ids.py`.
