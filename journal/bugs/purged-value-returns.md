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
| The tablet deletes its reissue once it learns that the original was merged and is not live | Built in bb76902, and undone. The value still showed until that delete arrived. A model tester of the change then lost data with it: the automatic delete repeated a faulty delete that an operator had reverted, and a later revert took it for an edit (`cases/reverts/automatic_delete_undoes_revert.py`). Telling it from a user's delete, or naming the original in the reissue, needs a new block format. |
| The tablet retracts its reissue with a purge, which a revert would not take for a delete | Not built. The value would still show until the purge arrives. The feed, watches and reverts of all releases take a purge for the end of a tombstone, so a mirror may keep the value. |
| Skip a reissue or a restoration that is below the [time limit of the purges](collected-purge-hides-later-fork.md) | Not built. The limit proves only that a later version is not purged. An earlier one may be an unseen write, as in `TestRestorationKeepsAnUnseenWriteOfAPurgedKey`, and the reissuing tablet has met no node with the purge. |
| Restore no version of the block at which the writer's count ends, since the context has its hash | Built, and withdrawn. Both the expected failure and `TestRestorationKeepsAnUnseenWriteOfAPurgedKey` are then right, but only because the former's writer has one block. The rule says nothing about any earlier block. |
| Restore nothing while an exact peer is connected | Not built. That peer fetches a block that it lacks only once its head is restored, and a block that is named without its versions tells inexact peers that they are superseded. The version would have to be live for transfers and hidden from every read, feed and condition. |

## No rule can decide the restoration once the blocks are pruned

Two histories were run. In both, an author stores five blocks, the first of which writes the key. A tablet writes the key too, a pruned relay merges the tablet's state,
deletes the key, purges it and prunes, and the author takes that state.

1. The tablet had the author's first two blocks, so its write superseded the author's. The value must stay deleted.
2. The tablet had two blocks of a clone with the same dots. Nothing has seen the author's write, which must return.

The author and the relay ended with the same holes, counts, hash checks, purge summary and live versions in both. Only the hashes of blocks that no node stores differ.
So a rule that keeps the key deleted in the first history loses an acknowledged write in the second. The write is kept.
