# A pack that was unreadable for 20 s left the history for good

**Found by** the model that fixed [the read outage](read-outage-discards-history.md), as a limit of that fix.

**Symptom.** A sole relay kept a hole in its history, although the pack had become readable again.

**Cause.** `AbandonRepair` left the pack and its location in place, but only peers could fill a hole.

**Fix.** Maintenance reads the packs that have the missing blocks of a hole, at each start and at intervals that double from 1 s to 1 hour. One with valid hashes goes into
[the hole's fill](../filled-holes.md), as if a peer had sent it. That also returns the intact packs that a hole had absorbed above one with unreadable links.

**Rejected.** A longer wait before the hole. Peers need the values within 60 s, and no wait outlasts every fault.

**Limits.** A node with a retention treats a hole at the start of its log as pruned. Like any fill, this one waits while the disk is low on space.

**Cost.** One index seek per unfilled hole in each attempt, and one read per unreadable pack. The refilled blocks are stored twice.

**Test.** `TestAbandonedPackReturnsToTheHistoryOnceItIsReadable`.
