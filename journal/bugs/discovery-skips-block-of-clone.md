# The discovery of a fetch skipped a clone's blocks

**Found by** the fix of [a count that covered such a block](count-covers-block-of-clone.md), as its remainder.

**Symptom.** A pruned tablet reconnected with an unsent write, and showed a relay's write without the clone's writes that it followed, until a verification.

**Cause.** The relay did not know the tablet's tip, so it asked which blocks the tablet had. The tablet answered by its count, which was that of the other copy.

**Fix.** A sender that has merged two blocks with one dot asks about those with a sequence number that no count covers, so every release answers by hash.
A denial then settles only that block, since the peer may have pruned it. It is sent unless a descendant is confirmed, and the receiver merges it if it lacks its versions.

**Rejected.** Listing each counted parent as missing during a fork notice: the notice can follow the blocks, and the fetch would take a round trip for each ancestor.
Treating the denial like any other: all descendants would count as absent.

**Still open.** A snapshot, a sender that has only one branch, blocks that precede the sender's last hole, and writers beyond the 256 that it remembers. A verification corrects those, as before.

**Cost.** After a clone, one question for each such block that no confirmed one follows. A pruned one among them is sent again.

**Tests.** `TestReconnectionSkipsNoBlockOfAClone`.
