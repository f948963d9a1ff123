# A neighbour with an uplink blocked a recovery

**Found by** a model tester of [the fix for relayed writes](shared-heads-omit-relayed-write.md).

**Symptom.** A wiped tablet refused reads 65 s after it had the heads of the only relay. A neighbour with an offline write had merged one block of that relay, connected to the tablet, and left.

**Cause.** A tablet could name its history without its unsent writes only while it had received nothing. After one received block, its target was its whole history.

**Fix.** The shared heads also cover every received block. Each of those is in the history of a current head that is no local write, or of a head that a local write has linked.
So the store's view lists the last 64 linked heads, and the answer needs no disk read.

The same change closes a gap in the premise that an offline write has not left its tablet: a backup or a history export now counts as sending it.

| Rejected, without an implementation | Reason |
|---|---|
| Ask the relays again when shared heads are accepted | The relay that sent a block may be revoked or wiped by then, and the device would ignore a connected holder. Each late tablet would also cost a round. |
| Add only the current heads | A later local write hides the received ones. |

**Limits.** The whole history is awaited above 256 heads or [64 linked ones](linked-heads-limit-blocks-recovery.md), and after a failed fsync. [The other limits](offline-writes-of-late-tablets-block-recovery.md) of shared heads remain.

**Cost.** Up to 64 references in memory. A first version kept 256, which exceeded the limit that the simulator sets for a list. No change to a format or to the fields of a message.

**Tests.** `TestLateNeighbourIsAwaitedOnlyForBlocksThatMayHaveBeenShown`, `cases/readiness/neighbour_with_uplink_blocks_recovery.py`.
The row "blocks from a relay" had required this stall, since the tablet had those blocks. Its block is now one that only the neighbour has.
A first version of that row wiped the far relay, and passed even with the received heads left out, since that wipe also lost an older block.
