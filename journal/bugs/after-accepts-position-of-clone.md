# `?after=` accepted the position of a write that the node had never received

**Found by** a model tester of the core.

**Symptom.** After a relay was reverted with its memory, a pruned tablet returned the old value for the position of a new write.

**Cause.** The wait ended once a count covered the dot.

**Fix.** It needs the hash: of a stored or own block, a head, a writer's last pruned block, or a live version or recent name of the key. Otherwise a peer identifies the block and names its heads, which must be merged by hash.

**Other places.** A CID was accepted by the count of the dot that a peer supplied. A peer of 2bb644c names no heads, and still is. Comparing only the hash of the context would pass the case, and fail for any longer branch.

**Cost.** Offline, a position of another device's pruned write times out unless the key in the request proves it. Online it takes a probe, once.

**Tests.** `TestCountIsNoProofByHash`, `TestWaitsWorkOfflineAfterASnapshot`, `after_position_returns_old_value_after_a_revert`.
