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

## The effect is lost: reissue

The salvage stages the descendants. Once the node has passed the barrier and no peer offers the missing block, it repeats its own operations among them as new blocks.

| Option | Result |
|---|---|
| Ordinary writes, which supersede every live version | Rejected: by then the node has caught up, so old edits would silently replace the newer ones of other devices. |
| Keep the time, and supersede the named versions and the device's own earlier ones | Built. A concurrent edit stays a conflict with the same winner. A version that only the lost block superseded may show as a losing conflict. |
| Reissue at the start, offline | Rejected: most damaged blocks are on a relay, and every write would then exist twice. |

An operation is skipped if the device has a version of its key that is not older. So a crash needs no cursor, and the order of the salvaged files does not matter.
The report of the loss is a file, since a rebuild discards the settings. Its count is a lower bound: a destroyed record does not say how many blocks it had.

A node that became ready while a download ran then waited for a relay before it reissued, for ever in a fleet without one. Any peer now suffices until the next restart.

The orphan passes remain. They keep salvaged blocks across a second rebuild, and place format 1 blocks, neither of which a reissue replaces.

## The mark of a local write

A repack joins local and received blocks, and staging drops the mark, so a rebuild reported no unreplicated writes and kept no copies of them. Marking whole packs would be wrong: a peer that has the last block of a pack need not have a concurrent earlier one.
A salvage now marks this device's blocks one by one, from the first position that had a copy file.

## Limits

- A start that finds the damage leaves the node `recovering` until it reaches its peers.
- A destroyed last write without descendants is reported only if the running node had found the damage.
