# The export of staged writes listed blocks that the state showed to be merged

**Found by** a model tester of the clients. It is what remained of [an earlier fix](staged-export-lists-merged-writes.md).

**How it showed.** After `finish-upgrade` with a pruned peer, a tablet exported 53 merged writes. An import would have overwritten newer values.

**Cause.** The snapshot's sender could not say whether its state had the staged format 1 blocks, and the node did not use its own evidence.

**Fix.** A version contains its block's hash prefix, so a live version proves that block merged, and with it every ancestor. The export first reads the unplaced packs backwards, and omits those blocks.
It stores nothing, so merges are unaffected.

**Rejected without a trial.** Marking the blocks as merged in the index: a backward pass in the sweep would have to survive crashes, and would change what peers are told.
Omitting every write whose key has a newer version: an unmerged write would be lost.

**What remains.** If the writes of a block and of all its unplaced descendants are superseded, the node's data is the same whether or not it has merged the block.
The proof also misses ancestors beyond a pack that arrived after its children, and ends at 65,536 hashes. `drop-staged` counts the omitted blocks.

**Cost.** On a node with a legacy horizon, an export reads the unplaced packs once more, and looks up the keys of the blocks without a proved descendant.

**Tests.** `cases/staged_export_lists_ancestors_of_live_writes.py`, `TestLiveVersionProvesThatUnplacedAncestorsAreMerged`.
