# Open: a deleted value returns after its purge

**Found by** a model's review of purges. It needs a `--tombstone-retention`, and one of two further faults. A fix for each was built and withdrawn, since it hid acknowledged writes.

| Way | Cause | Why it is open | Test, which is expected to fail |
|---|---|---|---|
| A device reissues a write after damage, and the original has been deleted and purged | The reissue is a new version, which no tombstone names. | It looks like any edit that the deleter had not seen, which must survive. A relay could tell them apart only if the block named the original's dot, which is a new block format. | `TestKnownFaultReissueRevivesAPurgedValue` |
| A node learns of a fork, and restores a stored version whose delete and purge are in its hole | It cannot tell a superseded version from one that a merge under the hidden fork has dropped. | A purge's marker does not name the versions that its tombstones had superseded. Dropping every older version would lose unseen edits. The value goes again once the node adopts an exact state. | `TestKnownFaultPurgedValueReturnsOnAnInexactNode` |

## Attempts

| Attempt | Result |
|---|---|
| Restore no version of a key that has none, if a purge follows its block | Built. The inexact node keeps the key deleted. But the same node cannot tell this from a write that a hidden fork has dropped and no delete has seen, whose last copy is then lost: `TestRestorationKeepsAnUnseenWriteOfAPurgedKey` fails. Both nodes have the block, a context that covers it, and no version or marker of the key. |
| A tablet reissues nothing until it knows a relay | Built. The reissue no longer revives the value. But a fleet without relays looks the same to that tablet, which then never shows its acknowledged writes: `TestReissueIsALossOnlyIfTheRelaysLackTheParent` and `TestFormat1WriteBelowAMergedWriteIsNotReissued` fail. |
| Delay a purge until every device has merged the tombstone | Not built. The purger cannot know a fork before it is detected, nor a device that has met no relay, and any node that stores the write can restore it. One absent tablet would also stop all purges. |
| The tablet deletes its reissue once it learns that the original was merged and is not live | Not built. The value would still return until that delete arrives, and the tablet would need a durable map from originals to reissues. It would shorten the fault, and is the next thing to try. |
