# Blocks that a snapshot had set aside never merged

**Found by** a model's reading of the documented limits (E9). Scripted tests on real stores confirmed it. It has not been shown on real processes.

**How it showed.** A node staged two format 1 blocks that no other node had, and took a snapshot. Their missing ancestors arrived afterwards, and the two writes never became visible.

**Cause.** A hole may contain a block of format 1 or of a forked writer without its name, and a second merge would revive superseded versions. The restaging therefore set such blocks aside as *unplaced*, for the export only.
Nothing looked at them again, although the doubt often ends: a child of a block outside the hole is new, and an exact context names every forked block.

**Fix.** The sweep ingests the unplaced blocks again after a start, a state merge, a change of lineage or a new format 1 block, under the rules for a peer's blocks. It removes a copy once all its blocks are stored.
It skips a block that the last snapshot's sender has denied, since an earlier hole may have it.

**What remains.** If the parent is inside the hole and is none of its heads, the node's data is the same whether or not the hole has the block. The same holds for a forked block on a node that stays inexact.
A relay with all history could decide the first case, and only [a later snapshot](snapshot-ignores-kept-blocks.md) asks it. The block stays exportable; see `TestStagedFormat1BlocksThatTheSenderCannotPlaceStayExportable`.

**Cost.** After a start, one index lookup for each pack that was staged before the last state merge. While unplaced blocks remain, each of those events reads them again. No format or protocol changes.

**Tests.** `TestUnplacedFormat1BlocksMergeWhenTheirAncestorArrives` and `TestUnplacedForkedBlockIsStagedAgainAfterAnAdoption`.
