# An overwritten version returns as a conflict after an adoption (open)

**Found by** a review of changed tests. `TestAdoptionForgetsPrunedBlocksThatThePeerLacks` had lost its final comparison of states, and fails with it.
It has not been shown on real processes.

**How it shows.** A state merge under a hidden fork drops the head of a branch that the tablet has pruned, and keeps its versions. The tablet overwrites them, which ends
its refusal of an adoption. When the branch arrives later, the old versions are live beside the new ones. All nodes are exact and have equal heads. No write is lost.

| Node | Order of merges | Versions |
|---|---|---|
| Holder of the branch | Branch, write | 1 |
| Relay | Write, branch, in one memtable | 1 |
| Relay | Write, checkpoint, branch | 2 |
| Tablet | Write, adoption, branch | 2 |

**Cause.** The write supersedes versions whose blocks are not its ancestors, since no head led to them. Merges commute only if a superseded version merges first:
the removal of an absent version lasts until the next checkpoint, and no snapshot carries it.

**Failed attempt.** Without `listUnbackedEntries`, the tablet still counts the forgotten blocks. That hid the conflict on the tablet only for the unforked writer, and
the relay still had two versions after a checkpoint. No change of the adoption can fix this, because the relay adopts nothing.

**Rejected.** The write cannot link those blocks: the tablet has only 64 bits of their hashes, and a link to a block that no peer has would keep the write staged everywhere.

**Narrowed.** The first state merge now [finds the fork](write-lost-under-hidden-fork.md) from the versions that the sender counts and lacks, and keeps the head.
That fixes the original case; see `TestWriteAfterAMergeOfPrunedBranchesLeavesNoConflict`. The fault remains where that comparison finds nothing.

| Attempt for the remainder | Result |
|---|---|
| Keep the removal of each version whose block is not known by hash. A prototype kept them in memory. | The test passed. A third node that got the write in a snapshot, and then the branch as blocks, still had two versions where the others had one. A pruned node cannot tell these removals from ordinary ones by hash: 1,000 overwrites without a fork left 1,000 of them. Snapshots would have to carry them, and they never expire. |
| The write keeps the versions that the exact peer does not count, through `Operation.Kept` in a script | Both nodes agree, but both show the overwritten version as a conflict, and the tablet stays inexact until the branch arrives. Before it meets an exact peer, the tablet cannot tell which versions those are. |

**Test.** `TestKnownFaultOverwrittenVersionReturnsAfterAnAdoption`, an expected failure. It also checks the workaround, a second write.
