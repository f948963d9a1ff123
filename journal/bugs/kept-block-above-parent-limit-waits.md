# Above 16,384 awaited parents, a kept block did not merge with its parent

**Found by** a model tester of [the fix that leaves kept blocks unstaged](kept-staged-blocks-delay-convergence.md).

**How it showed.** A drop kept 18,000 blocks whose parents were gone, and one more whose parent a restored relay then sent. That block merged only after a restart.

**Cause.** The pass over kept blocks remembered the first 16,384 parents, and only the merge of one of those started another pass.

**Fix.** The pass remembers all of them in a Bloom filter. A false positive only starts a needless pass.

**Rejected without a trial.** A rate-limited pass after any merge, once the set has overflowed: a node with blocks that never merge would read them all for as long as the fleet writes.

**Cost.** 1 MiB of memory while a kept block waits. By calculation, one merged block in a million starts a needless pass with 200,000 awaited parents, and one in 2,300 with 500,000.

**Tests.** `cases/kept_block_above_parent_limit_waits.py`, `TestKeptBlockMergesAboveTheLimitOfMissingBlocks`.
