# One recovery path

## The problem

Damage had six remedies: the cut of a log, a rebuild in three phases, orphan files, a copy of the staged blocks, late salvages of unreadable files, and retained or replaced indexes.
Each moved files, so each needed its own markers, its own space check and its own recovery after a kill. The list of known faults had 16 entries for them, and 8 of those lost data.

## The decision

A damaged store is never changed. An empty successor takes its place, merges what it can, catches up, and carries the rest. Carriers are idempotent, so no progress is saved.
[The architecture](../docs/architecture.md#rebuilds) has the steps.

| Question | Choice | The option that lost |
|---|---|---|
| What names the current store? | The highest `store-N/`. One `mkdir` retires a store. | A control record needs that directory too, and can disagree with it. Renaming `log/` and `index/` takes two steps, and fails for an unreadable directory. |
| Is a damaged tail cut off? | No, it retires the store. | The cut saved a pruned tablet one snapshot, but was a second path, and left a damaged segment in the log. |
| Are unmerged retired blocks staged? | No, they wait in their files. | Staging wrote them a second time on a low disk, and left the originals of carried blocks staged for ever. The price: with 100 destroyed blocks below 500 intact ones, a test fetches 600 instead of 100. |
| When is a retired store removed? | After its carriers are in the journal. A peer's confirmation suffices only if the catch-up needs the space. | Always trusting a peer loses data when two nodes rebuild for each other. |
| How does a start know a pruned index that does not open? | One control file has the heads of the holes. | It replaced `HOLES`, `HEADS` and `SUSPECT`, which were created at the first prune, when the disk may be full. |
| Do rebuilds back off? | No. | The delay of up to 6 hours kept a node with a damaged index from syncing. |

## What the tests found

`TestEveryOperationOfARecoveryMayFailBeforePowerLoss` fails each I/O operation of three recoveries in turn, once alone and once with all later writes, and then cuts the power. It found two bugs in the first version.

- The reader of a closed index takes most read errors for damage. One failed read therefore lost values, and the index was removed. Any failed read now keeps the index.
- A repeated recovery staged an own block again that it had just carried. Only a successor that has not started to serve stages blocks now.

`TestDamageToEachFileLosesNoWrite` removes, truncates, zeroes and corrupts each file in turn, and found nothing.

## Wrong guesses

- A relay could always retire a pruned store that does not open. But the only relay has no peer, and one passing read error stranded it, where it had refused that one start before.
  A relay now returns to such a store if it opens again while the successor is empty.
- Only ready peers should permit a rebuild. A damaged node that is not ready, and whose only peer waits for it, then never rebuilds. The rule now applies only while the node serves.
- A node that is forced to be ready could carry at once. An import of the missing history afterwards made that a false report of lost writes, so it waits for a peer or for `drop-staged`.
- The records behind the cut of an earlier release looked like free extra copies. That release had reissued them under new versions, so carrying them would revive overwritten values.

## What remains

A successor cannot start from the retired index alone, since it lacks the first block and the context. A pruned node without any peer therefore needs a new dataset.

## A journal that filled the disk

The journal at first kept every block that the current store had not merged, even one that a relay had confirmed. `rebuild_strands_offline_backlog` passed whenever its upload ended before the retirement, and failed once on a busy machine:
the empty successor had merged nothing, so 994 writes of 60 kB stayed in the journal twice, and left no room for the catch-up that would have merged them. With a limited link it failed at all of five rates.
On a low disk the journal now removes what a relay has confirmed by hash, and all five pass.
