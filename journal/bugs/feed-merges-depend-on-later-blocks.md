# Merged lines depend on blocks after the cursor

**Found by** a model tester of the clients.

**Symptom.** A relay was restored and lost a patch while a mirror was behind. The mirror's cursor was accepted. It kept the lost value of one order, and never got the merge of another.

**Cause.** A merged line, and the decision to omit one, use the present versions of the key. The cursor did not record that.

**Fix.** When a line depends on a version after its block, the cursor also names the node's heads, until the feed has passed them. A node waits for those as for the others.
If one is lost, the feed answers 410, or sends a reset if gaps are accepted.
A bit of the cursor says that the consumer has had a patch, so that a feed of plain values needs no later block. It shares a number that 2bb644c ignores.

**Rejected.** The merge as of the cursor needs a walk back through the key's history for each line, which is quadratic for a hot key.
Deferring a merge to its last version would not cover gaps and purges.

**Other places.** The `winner` of a purge, and a gap, which omits superseded versions.

**Cost.** A cursor within a backlog can be twice as long, and 2bb644c answers it with 400. A consumer without `gaps=true` that is behind on documents when a restore loses blocks gets 410, even if the lost blocks are of other keys.

**Still open.** A cursor of 2bb644c has no such heads, nor the bit until its next patch.

**Tests.** `cases/feeds/feed_merges_depend_on_blocks_after_cursor.py`, `TestCursorRequiresTheLaterBlocksOfItsMerges`.
