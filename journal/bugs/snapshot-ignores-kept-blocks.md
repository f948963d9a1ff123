# A snapshot left the kept blocks of the first release undecided

**Found by** a model tester of [the fix that leaves kept blocks unstaged](kept-staged-blocks-delay-convergence.md), which caused it.

**How it showed.** A wiped tablet staged its own format 1 writes, `drop-staged` kept them, and a relay with all history sent a snapshot.

- If the snapshot had merged and superseded them, the export still listed them, and its import turned `done` into `open` on every node.
- If it ended at their parent, they never merged, and the health was `current`.

**Cause.** A download asked its sender about staged format 1 blocks, which kept ones no longer were. It asked about unplaced ones only after an earlier snapshot, and ignored a denial, since an earlier hole may have the block.

**Fix.** A download asks about unplaced blocks whenever either side has format 1 blocks. The installation records a denial for them if it also holds for the earlier holes:
the node has no legacy horizon, or the sender has all its format 1 blocks. The key `k` then has the value 1, and the pass over unplaced blocks ingests such a block.
That also decides blocks that an earlier snapshot has left unplaced.

**Rejected without a trial.** Treating every denial of a kept block like that of a staged one, as the tester proposed. A kept block outlasts a snapshot whose sender cannot answer, so it may be in that hole, and would merge twice.

**What remains.** A node with a legacy horizon ignores the denial of a sender that lacks some of its format 1 blocks. The block stays in the export.

**Cost.** In a dataset with format 1 blocks, each download makes two index lookups for each former staged pack, and reads the kept ones. The value of `k` is new; earlier releases test only for the key.

**Tests.** `cases/damage/export_lists_kept_blocks_of_snapshot.py`, `cases/upgrades/snapshot_strands_kept_format_1_blocks.py`, `TestSnapshotDecidesKeptFormat1Blocks`, `TestDenialDoesNotMergeAKeptBlockOfAnEarlierHole`.
