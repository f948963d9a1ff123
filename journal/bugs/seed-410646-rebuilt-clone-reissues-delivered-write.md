# A rebuilt clone reissues a delivered write (open)

**Found by** the simulator, in seed 410646 of commit cb597fe: `block 74985b writes key "key/2", and no client has submitted that`. It has not been shown on real processes.

**Symptom.** relay5, a clone of relay0, lost its index and took the state of a pruned tablet. It then reissued the last write before the clone, which every node had, and which had been overwritten.
In the scripted test, the overwritten value returns as a conflict on both nodes. No write is lost.

**Cause.** The download finds the fork, but no node in reach can tell where the branches part, so the whole writer is marked as forked. The hole of the inexact state may then contain any of its blocks.
The clone can neither merge its unconfirmed orphans nor take them for merged, and [reissues them](../outbox.md#reissues-on-an-inexact-node), also the one that both branches share.

**The message is misleading.** A client had submitted that write, to relay0. `acceptReissue` accepts such a reissue only under the salvaged node's current name.
With the names of a clone's originals accepted as well, the seed passes. The check is unchanged.

**No regression.** The release ca10ffe fails the seed at the same block, and the scripted test shows the conflict there too.

**Why it is open.** No fix was built. To skip the reissue would lose an acknowledged write whenever the block belongs to the clone's own branch, and the state does not tell the two cases apart.
A question by hash to a relay that stores the block, as for format 1 orphans, would narrow the bug. In this seed the clone's only peer is a pruned tablet.

**Test.** `TestKnownFaultRebuiltCloneReissuesAnOverwrittenWrite`. Without the fork, the same steps leave one version.
