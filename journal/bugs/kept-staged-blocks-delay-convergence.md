# Blocks that `drop-staged` had kept merged at 500 to 1,000 a minute

**Found by** a model tester of [the fix that keeps own writes](drop-staged-loses-own-writes.md).

**How it showed.** A drop kept every second of 40,000 blocks. When the relay returned with all of them, the tablet did not converge within 60 s.

**Cause.** The kept blocks were staged again, so the relay sent only the others. The two sets of packs depended on each other block by block, and a sweep decodes a whole pack for each commit.
Staging them again also reset the age of their missing parents.

**Fix.** Kept blocks are never staged again, so a peer sends the whole branch in order. The case converges in 0.5 s.
The pass over unplaced blocks merges the kept ones that are ready, and remembers in memory a parent of each first block. The merge of such a parent starts another pass, so blocks that no peer has still merge.

**Rejected without a trial.**

| Option | Why not |
|---|---|
| Leave the kept blocks staged in place | The same interleaving. With 25 to 60 parents each, a few hundred own blocks also exceed the limit of missing blocks. |
| Also keep their staged ancestors | Own writes are spread over the whole branch, so the drop would remove almost nothing. |
| A sweep that merges from several packs in one commit | It changes every sweep, and leaves the limit of missing blocks. |

**Cost.** Kept blocks are fetched again, and count in [`kept_blocks`](until-current-ignores-kept-blocks.md) instead of `staged_blocks`. The pass first had [a limit on those parents](kept-block-above-parent-limit-waits.md).
A kept format 1 block is [unplaced](unplaced-blocks-never-merge.md) for a later snapshot, so [the download asks about it](snapshot-ignores-kept-blocks.md).

**Tests.** `cases/damage/kept_staged_blocks_delay_convergence.py`, `TestKeptBlocksMergeWhenTheirParentsDo`, `TestDropKeepsOwnBlocksUntilTheirParentsMerge`.
