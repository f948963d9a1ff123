# The keys of own staged blocks stayed in memory after their merge

**Found by** the simulator, with seed 420697 at 5643c14.

**Symptom.** An idle tablet held 146 entries in `ownStagedKeys`, above the limit of 64 for an idle node.

**Cause.** [That set](imported-kept-blocks-stall-until-current.md) was emptied only by the next local write.

**Fix.** Maintenance empties it too, once no block is staged or kept.

**Cost.** None.

**Test.** `TestMaintenanceReleasesTheKeysOfMergedStagedBlocks`.
