# A block that nobody has

## The problem

With both copies of a block destroyed, the device asked for a repair every 2 s for ever, or kept its later writes staged. The runbook had five manual steps.
The simulator found the same endless repair for a replicated pack that every peer had pruned.

## The index has the effect: a hole

After every peer has refused the repair for 20 s, the pack becomes a hole, and peers take state as for any other. The first value was a minute, which broke the promise of convergence within 60 s.

| Option | Result |
|---|---|
| Prune up to the damage | Rejected: a relay would lose all earlier history. |
| A hole of exactly that pack | Built, if its links are readable. |
| Find the heads of an unreadable pack from its children | Not built: it scans the rest of the log. The hole extends to the next recorded prefix instead, usually within 256 blocks. |

If the values had not been copied, the state names versions without content, and no snapshot can be served. The node then rebuilds its index, which leads to the next case.

### Several damaged packs

Three of 20,000 seeds still had damaged blocks after 60 s, since the 20 s of several packs followed each other.

| Cause | Now |
|---|---|
| Giving up one pack read the next damaged one for the first time, so three packs took 66 s. | A scrub pass starts when the damaged set stops being empty, also in the first minute of a run. |
| A peer had the first blocks of a pack. Each rotation to another pack discarded them, and receiving them again restarted the 20 s. | Only a repair that lacks fewer blocks than before restarts them. |
| Every refusal delayed the next pack by 2 s. Found by reading. | The first and the final refusal of a pack cause no delay. |

A tablet rebuilds for a lost value only if it can reach a relay. That was sampled at the last refusal, which on connections of 3 s came before the tablet had a route in two
grace periods in a row. Any contact with a relay's tree in the last 10 s now counts.

A shorter grace period was rejected, since it must outlast a relay's restart. A scrub that runs while any damage is open was rejected too: an offline tablet would read its log without end.

## The effect is lost: reissue

The salvage stages the descendants. Once the node has passed the barrier and no peer offers the missing block, it repeats its own operations among them as new blocks.

| Option | Result |
|---|---|
| Ordinary writes, which supersede every live version | Rejected: by then the node has caught up, so old edits would silently replace the newer ones of other devices. |
| Keep the time, and supersede the named versions and the device's own earlier ones | Built. A concurrent edit stays a conflict with the same winner. A version that only the lost block superseded may show as a losing conflict. |
| Reissue at the start, offline | Rejected: most damaged blocks are on a relay, and every write would then exist twice. |

An operation is skipped if the device has a version of its key that is not older. So a crash needs no cursor, and the order of the salvaged files does not matter.
The report of the loss is a file, since a rebuild discards the settings. Its count is a lower bound: a destroyed record does not say how many blocks it had.

The count first took the writer's context for the blocks that had merged. In one seed a clone's branch covered the dot of the destroyed block, so the node reissued 15 writes and reported no loss.
The salvaged blocks and their parents are now looked up by hash. An inexact node that cannot tell whether a hole has such a parent reports it, as it already did for a last write.
A destroyed block that no intact one links, and that is not the last, can still hide behind a clone's block. The report then has a lower count.

After a salvage, one log record was the only trace of a destroyed last write until the next checkpoint. Damage to both its copies hid the loss in 1 of 500 seeds
with frequent damage. A salvage now writes the outbox file before it removes each file that it has read.

A salvage leaves the damaged segment in the log, and writes its valid records again. In another such seed, later damage destroyed both new copies of 20 writes, while two intact ones
lay behind the first cut. A salvage now also reads each segment that has data beyond its valid length, as a rebuild of the index always did.

A write whose fsync has failed is reported as lost if both its copies are destroyed later. This stays: the call may have saved the write, and after a crash no record says whether it was acknowledged.
Ignoring the records beyond a segment's valid length would also ignore those behind the cut of an interrupted salvage, which were acknowledged.

A node that became ready while a download ran then waited for a relay before it reissued, for ever in a fleet without one. Any peer now suffices until the next restart.

The orphan passes remain. They keep salvaged blocks across a second rebuild, and place format 1 blocks, neither of which a reissue replaces.

## The mark of a local write

A repack joins local and received blocks, and staging drops the mark, so a rebuild reported no unreplicated writes and kept no copies of them. Marking whole packs would be wrong: a peer that has the last block of a pack need not have a concurrent earlier one.
A salvage now marks this device's blocks one by one, from the first position that had a copy file.

## Limits

- A start that finds the damage leaves the node `recovering` until it reaches its peers.
- A destroyed last write without descendants was reported only if the running node had found the damage. [The outbox](outbox.md) ended that, and replaced the mark of a local write.
