# A feed with `gaps=true` answered 410 during a prune

**Found by** a model tester of the clients and connectors, under a random load.

**Symptom.** A request with a cursor near the oldest block failed with `cursor_expired`, on which a mirror discards its content. Its repetition succeeded.

**Cause.** A prune between the traversal's view and its read of a pack gave `ErrPruned`, which the feed reported whatever its options were.

**Fix.** A feed that accepts gaps repeats the step if the node has pruned meanwhile, and then finds the hole.

**Cost.** One repeated step for each such prune.

**Tests.** `TestFeedWithGapsContinuesAfterAPruneDuringItsRead`, `cases/feeds/prune_expires_feed_with_gaps.py`.
