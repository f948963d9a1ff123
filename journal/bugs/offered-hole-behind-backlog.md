# A relay waited for pruned blocks that were behind an unrelated backlog

**Found by** a model tester of [the earlier fix](unrelated-backlog-delays-state.md). A ready relay lacked the write of a connected, pruned tablet for over 90 s.
A slow relay had the tablet's pruned blocks, behind 200 s of other writes.

**Cause.** The timeout of 20 s applied only to a relay with a backlog. One that had answered that it can read the awaited block delayed the state merge
for as long as it delivered any block.

**Fix.** Between relays, `mayDeliver` applies the timeout to both reasons. It still restarts whenever an arrived block is one that the tablet has pruned.
The tester's case now takes 29 s.

**Cost.** A ready relay takes the state, and so gets a hole that it fills afterwards, also where another relay would have delivered the blocks after more than 20 s.
That includes a block that the peer cannot read. A relay that is not ready still waits.

**Tests.** `TestOfferedHoleBehindAnUnrelatedBacklogDelaysStateOnlyUntilTheTimeout`, and the tester's case `offered_hole_waits_behind_unrelated_backlog`.
