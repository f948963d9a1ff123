# Open: a deleted value returns after its purge

**Found by** a model's review of purges. It needs a `--tombstone-retention`, and one of two further faults. No fix was built for either.

| Way | Cause | Why it is open | Test, which is expected to fail |
|---|---|---|---|
| A device reissues a write after damage, and the original has been deleted and purged | The reissue is a new version, which no tombstone names. | It looks like any edit that the deleter had not seen, which must survive. A relay could tell them apart only if the block named the original's dot, which is a new block format. | `TestKnownFaultReissueRevivesAPurgedValue` |
| A node learns of a fork, and restores a stored version whose delete and purge are in its hole | It cannot tell a superseded version from one that a merge under the hidden fork has dropped. | A purge's marker does not name the versions that its tombstones had superseded. Dropping every older version would lose unseen edits. The value goes again once the node adopts an exact state. | `TestKnownFaultPurgedValueReturnsOnAnInexactNode` |
