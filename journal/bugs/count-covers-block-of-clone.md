# A pruned node showed a write without its cloned ancestor

**Found by** a model tester of the core.

**Symptom.** After a clone, a pruned tablet had a relay's write, and not the clone's write that the relay had read.

**Cause.** The tablet took each counted dot for merged. It dropped the block, or answered a claim with "stored", and the relay did not push a block to a peer with its author's name.

**Fix.** A counted block that arrives merges if one of its versions is neither live nor explained by a name, a floor or a purge. Claims are answered by hash, and a repeated dot is pushed to its author. A count covers no block that is staged or missing, or whose dot the context has with another hash.

**Other places.** The discovery of a fetch still answers by counts, since "absent" for a pruned block would send all its descendants. A reconnecting tablet with offline writes can so skip a clone's block. The relay asks it to verify, now also if it connects within a day or after a restart.

**Cost.** Lookups for the tips of each pack of duplicates. A claim that crosses a snapshot can repeat up to 1,024 blocks. One verification per subscriber after a fork.

**Tests.** `TestCountedBlockOfACloneMergesWhenItArrives`, `TestChildWaitsForAParentThatTheContextDenies`, `TestChildWaitsForACountedParentThatIsStaged`, `TestLateSubscriberVerifiesAfterAFork`, `TestRandomForksConverge`, `pruned_tablet_shows_write_without_cloned_ancestor`.
