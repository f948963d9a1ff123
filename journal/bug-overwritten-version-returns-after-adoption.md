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

**Left to try.** Keep the removal of an absent version in the index and in snapshots, which changes both formats and needs a read for each superseded version.
Or let a write supersede only versions that are known to be its ancestors; the tablet could then not resolve the conflict, nor end its refusal, until the branch arrives.

**Test.** `TestKnownFaultOverwrittenVersionReturnsAfterAnAdoption`, an expected failure. It also checks the workaround, a second write.
