# An index rebuild discards a saved download

This is open. It repeats a transfer, and loses no data.

**Found by** the simulator, in seed 351460 of 4a49122: a tablet discarded 2,488 bytes of a snapshot, and had merged nothing.

**Cause.** The tablet rebuilt a damaged index, and `endSalvage` removed the download on purpose. The chunks omit the versions below a log position, and a rebuild may change positions.
The simulator excuses that only on a node that became `recovering`. This tablet had lost no block and stayed `ready`.

**Reverted.** d6f9496 made the check excuse this too. That hid a real bug, so the check is as before, and such a seed fails.

**A possible fix, not tried.** Keep the chunks if the rebuild has lost no block, neither log has a hole or a fork, and each head of the base is below its old end. The ancestors of those heads then fill exactly that prefix.
That helps only a node that has never pruned or installed a snapshot. A mistake in it would let an installation drop versions, since a position below that end counts as merged by the sender.

**Test.** `TestKnownFaultCompleteRebuildDiscardsTheDownload`.
