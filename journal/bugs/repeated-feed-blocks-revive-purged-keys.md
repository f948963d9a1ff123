# Repeated blocks of the change feed revived purged keys in a mirror

**Found by** a model tester of the clients and connectors, first under a random load.

**Symptom.** A mirror moved with its cursor to a relay that had written offline and then taken a snapshot. Deleted orders returned to it.

**Cause.** Unstored blocks hide which earlier ones a cursor covers, so the feed repeats those. That was harmless while mirrors kept tombstones.
A mirror forgets a purged key, and the hole with the delete and the purge counted as covered.

**Fix.** On a node that has merged a purge, a block that may be a repetition sets the cursor's [`needsReset`](interrupted-gap-corrupts-mirror.md).

**A gap in the fix.** The same tester showed it for a new mirror on a partly filled hole: the filled blocks follow the gap, and an unstored delete hides that a put precedes its purge.
Those blocks now set the flag too.

**Rejected.** Reporting the covered hole as a gap fails if a page ends just before it: the next cursor covers everything, and hides the repetition.

**Cost.** With purges, one listing of the prefix for a feed that passes stored blocks before a hole, also if none of them was in fact repeated.

**Tests.** `TestRepeatedBlocksDoNotRevivePurgedKeysInAMirror`, `TestBlocksOfAPartlyFilledHoleMayBeCovered`, `cases/feeds/repeated_feed_blocks_revive_purged_keys.py`, `cases/feeds/partial_fill_feeds_purge_before_put.py`.
