# A replaced disk waited for the offline writes of late tablets

**Found by.** A model tester of [the fix for late neighbours](late-neighbour-is-not-awaited.md).

**Symptom.** A wiped tablet was still `joining` 90 s after it had the relay's heads, since a neighbour had connected for 5 s and left.
A wiped relay was unready 60 s after it had the other relay's heads, while one tablet every 10 s lost its link during an upload. Both waited for writes from after the wipe.

**Cause.** The target of a late tablet was its whole history, with writes that had never left it.

**Fix.** A tablet remembers its heads at the start of its last offline period. Its direct answer has them, and the time since that period ended.
If that was during the recovery, they are the target of a late tablet. They also cover [the blocks that it has received](neighbour-with-uplink-blocks-recovery.md) since.

| Rejected, without an implementation | Reason |
|---|---|
| Drop a late neighbour 15 s after it leaves | The device reads backwards if that neighbour does hold its writes. |
| Accept no late tablet once the rest of the barrier has passed | The device ignores a connected holder. |
| Compare the neighbour's mark with the relays' | Marks lag by a second, and equal counts do not prove equal blocks. |

**Limits.** The whole history is still awaited if the tablet has restarted since its writes, was connected to any peer when the recovery began and has stayed so, had another connection between its writes and its last offline period,
had over 256 heads, or runs an earlier release. A relay's health does not name the tablet for which it waits 15 s. A write that leaves a running tablet in a disk image counts as unsent.

**Why a restart has no safe fix.** Saving the shared heads was rejected, without an implementation. The directory of a stopped tablet may be copied to another device, which then shows its writes.
A copy leaves no trace in the source, so the next run cannot know that those writes have never left it. With saved heads, the other device would read backwards after a wipe, beside their connected holder.

**Cost.** Two optional fields in `Heads`.

**Tests.** `TestLateNeighbourIsAwaitedOnlyForBlocksThatMayHaveBeenShown`, `cases/readiness/departed_late_neighbour_blocks_recovery.py`, `cases/readiness/visiting_tablets_block_wiped_relay.py`.
`TestKnownFaultOfflineWritesOfARestartedNeighbourAreAwaited` is an expected failure.
