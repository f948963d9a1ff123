# A head that awaited its fsync counted as staged

**Found by** an earlier fix whose commit was lost, and reproduced from its subject.

**Symptom.** The node could take a peer's state for a missing block that the peer never had.

**Cause.** `hasStagedHeads` meant "stored and not merged", and a block is merged only once it is durable.

**Fix.** It requires a staged head.

**Other places.** None.

**Cost.** None.

**Tests.** `TestHeadThatAwaitsItsFsyncIsNotStaged`.
