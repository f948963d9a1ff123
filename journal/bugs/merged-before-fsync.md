# A pruned store reported a block as merged before its fsync

**Found by** a model tester of the core.

**Symptom.** `GET /v1/kv/orders/1?after=CID` returned the value from before that block, within seconds on any pruned tablet. Peers got the same early answer.

**Cause.** `findMerged` looks a CID up twice in a store with a hole. If the block committed between the two lookups, the second one found it and reported the position 0, which is below the end of every durable view.

**Fix.** The second lookup returns the position of a block of the log. Only a filled block has the position 0.

**Other places.** The lookup of a counted dot in a store whose holes are filled dropped the position in the same way.

**Cost.** None.

**Tests.** `TestPrunedStoreReportsNoBlockAsMergedBeforeItsFsync`, `after_cid_returns_old_value_on_pruned_tablet`.
