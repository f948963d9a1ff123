# Open: a merged format 1 block counts as missing

**Found by** the simulator, in seed 322997 of 3ffd04e: a tablet with every surviving block still had 12 staged and 2 missing ones.

**Cause.** The tablet had staged a format 1 block and its descendants. After `finish-upgrade` it took a state with that block from a relay that had it in a hole too, and so denied it.
The restaging left the block unplaced, and its children waited for it. Only the author recognizes that block, and it is connected to the relay alone.
All 12 also descend from the other missing block, which was lost with a disk, so none could have merged in this run.

**Failed attempt.** A state merge recorded the format 1 blocks of the sender's witness as merged, so that the relay could have answered. Neither the seed nor a scripted test passed:
a witness is replaced by the first heads with dots, so it no longer names them.

**Fixed in part.** A state merge now records the format 1 heads of the sender's legacy horizon as merged. Unlike the witness, a target keeps naming those. That costs one index key per head, and changes no format.
It covers a parent that was a head when the sender took its state, such as the last block before an upgrade. It does not cover the ancestors of such a head.

**What a full fix needs.** A question by hash that the relay forwards to its other peers, or the IDs of the format 1 blocks in each snapshot. Taking an unplaced parent for merged could show a write without its ancestor.

If no node in reach knows the parent by hash, only those IDs can help, at 16 B for each block of the first release.

**Tests.** `TestHeadOfASendersLegacyHorizonIsNotMissing` is the former expected failure. `TestKnownFaultMergedFormat1BlockCountsAsMissing` now has an older parent, and is still expected to fail.
