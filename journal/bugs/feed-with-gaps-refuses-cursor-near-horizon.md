# A feed with gaps refused a cursor near a tablet's horizon

**Found by** the mixed load, in two of six runs with pruning tablets.

**Symptom.** `GET /v1/changes?gaps=true` answered 410, also when it was repeated, so a mirror had to start again.

**Cause.** A prune may end within a pack. The search for the blocks that a cursor covers also marks that pack's earlier blocks, which are in the hole.
If the cursor lacked another head of the hole, the feed read each marked block to find repeated versions, and failed at the first pruned one.

**Fix.** `Traversal.ListCoveredAhead` omits the positions of holes.

**Wrong guess.** That a prune had raced with the request. The feed already repeats such a read.

**Other places.** The traversal itself only tests those marks, and reads no block for them.

**Cost.** None.

**Tests.** `TestCoveredAheadOmitsPrunedBlocksOfAStoredPack`. Two relays and two pruning tablets with concurrent writes refused 11 of about 14,900 requests before, and none of 11,200 afterwards.
