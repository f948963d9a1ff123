# The discovery of a fetch skipped a clone's blocks

**Found by** the fix of [a count that covered such a block](count-covers-block-of-clone.md), as its remainder.

**Symptom.** A pruned tablet reconnected with an unsent write, and showed a relay's write without the clone's writes that it followed, until a verification.

**Cause.** The relay did not know the tablet's tip, so it asked which blocks the tablet had. The tablet answered by its count, which was that of the other copy.

**Fix.** A sender that has merged two blocks with one dot asks about those with a sequence number that no count covers, so every release answers by hash.
A denial then settles only that block, since the peer may have pruned it. It is sent unless a descendant is confirmed, and the receiver merges it if it lacks its versions.

**Rejected.** Listing each counted parent as missing during a fork notice: the notice can follow the blocks, and the fetch would take a round trip for each ancestor.
Treating the denial like any other: all descendants would count as absent.

**Still open.** A snapshot, a sender that has only one branch, blocks that precede the sender's last hole, and writers beyond the 256 that it remembers. A verification corrects those, as before.

**Failed attempt for a sender with one branch.** It asked about every block by hash alone. The tablet then had the ancestors in time.
But without any clone, a sender of 3,000 blocks that the tablet had pruned sent them all again, for one new write: 3,001 blocks instead of 1. Eight other tests of the packages `dag` and `syncer` failed, among them the limits on discovery rounds and on duplicates.

**Not tried.** The receiver could stage a block whose parent only a count covers, until it has that parent or has verified with the sender. After a snapshot, most concurrent writes have such a parent. `TestDiscoverySendsNoDescendantOfAnUnrecognizedBlock` allows neither that block nor that download.

**Not reproduced.** In 24 variants of a download by key ranges, the tablet had the clone's writes as soon as the later one. They varied the branches' lengths, the sender's branches and a common prefix. Layers were not tried.

**Cost.** After a clone, one question for each such block that no confirmed one follows. A pruned one among them is sent again.

**Tests.** `TestReconnectionSkipsNoBlockOfAClone`. `TestKnownFaultSenderWithOneBranchSkipsABlockOfAClone` is expected to fail.
