# `finish-upgrade` made a peer count a block twice

**Found by** a model tester of the clients, together with [a wrong export](staged-export-lists-merged-writes.md).

**How it showed.** After `finish-upgrade` and the adoption of an exact state, two tablets had `merged_blocks` 1,027, and their relay 1,026 with the same heads.

**Cause.** The forced merge kept the tablet's format 1 head, since nothing showed that the sender had a descendant of it. The sender then took that state, and could not recognize the head in its own hole.
A new head and a new version each need a log position, so it appended a hole of one block. Positions never decrease, and the count spread with its state.

**Fix.** An inexact node with a format 1 head writes a join block above its heads before it pins a view for a snapshot. The receiver's one position then belongs to a block that is really new.
Writing it there, and not after the merge, leaves no window for a crash or for an early request, and writes nothing if no peer takes the state.

| Option, not built | Limit |
|---|---|
| Put the head and its versions into the existing hole | A base that includes that hole would claim them, and a later merge could drop a write that was new after all. |
| Subtract the excess once the node is exact | Marks, announcements and targets all use the log's length. A wiped device whose mark included the excess would wait for a block that does not exist. |
| Write a join block at each refusal | It replaces the witness of a node that is still exact, which can cause further refusals. |

**Cost.** One empty block, which counts as unreplicated until a peer confirms it. No format changes: earlier releases write join blocks too.

**What remains.** An exact sender writes no join block. If it has several format 1 heads, and the node that forces the merge has one of them in a hole, that node counts it twice.
Nor does a sender write one while it is not ready, or on a full disk.

**Tests.** `TestPeerOfAForcedMergeCountsNoBlockTwice` and `cases/finish_upgrade_counts_block_twice.py` fail without the fix. `TestKnownFaultFinishUpgradeCountsABlockTwice` now has the exact sender, and is expected to fail.
