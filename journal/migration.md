# The migration to store format 4

## The problem

A block of format 1 has no dot, so no context says whether a hole contains it. Each part of the sync had its own proof for that: witnesses, legacy horizons in each fetch,
unplaced blocks, refused state merges and a command that overrode the refusal. Twelve known faults came from them, three of which lost data. Names make the proofs unnecessary,
since a version is removed because it is named. Stored data has no names yet.

## Format 1 blocks

| Option | For | Against |
|---|---|---|
| No node fetches them, and they leave the heads | One rule | A new relay could never get the history as blocks, and a restored node would serve a state with gaps. A store of the first release would have no heads. The planner, the salvage, the import and the feed would each need a special case. |
| Each node puts its format 1 state in a hole with a dot | Heads imply state again | Every upgraded tablet would cause a state merge on every other node. |
| **A hole covers the zero dot** | A store without a hole stays exact with no code for format 1. A store with one needs one line in its lookup. | A relay with all history receives a tablet's unsent writes twice, as blocks and as carriers. It takes a tablet's state if that tablet has passed on a block without its format 1 parents. |

The third option differs from the model, in which the zero dot is always covered. It only merges more exactly than the model does.

A store with a hole can lack format 1 versions although it has its peer's heads, and under constant writes the digests are compared only daily. So it keeps a flag until it has
verified its state with a relay, and is neither ready nor current before a verification with its upstream. A join block replaces the removal of format 1 heads:
the DAG stays connected, so old feed cursors and exports need no change.

A lookup by CID also has the zero dot. The first draft made `IsMerged` true for it, which would have confirmed any block on a pruned relay. Only ingestion and the answer "stored" use the cover.

## Inside the start

The migration runs in `Open`. The alternative was to serve at once and migrate in the background, which only matters for a store that takes minutes.

| Store | Time | Peak memory | Index |
|---|---|---|---|
| 2 million keys, 4 million stored overwrites, 2 million pruned blocks; 2 cores of a busy machine | 9.4 s | 79 MB | 358 MB to 539 MB before compaction |

That is one run. By extrapolation a relay with 200 million stored writes takes about eight minutes, so relays are upgraded one at a time.

A start that fails on a full disk would leave a tablet unable to read or to prune. So a failed migration leaves the store open, and is repeated by maintenance.
The first version refused peers meanwhile, which would have stranded a tablet that its unsent writes had filled. It now exchanges blocks, and no state.
The format file has revision 0 meanwhile, and a checksum: without one, a flipped bit turns 4 into 5 or 6, and the node would ask for an upgrade.

`internal/compatibility/migration_test.go` cuts the power at each write of the migration of five released stores, and fills the disk from each write on.

## Counts and marks

`merged_blocks` is now the sum of the context, which omits format 1. The marks of the earlier release would then prove a rollback, so a migration that changes the count raises the epoch once.

A peer can count the heads of a hole and lack its format 1 versions. So a rebuild retains such an index until it has carried them.

One verification at the upgrade was not enough. In the scenario `upgrade`, the relays of the later half brought format 1 writes that needed no carrier, and two tablets lacked them for as long as
the load lasted. A store with a hole now requires a verification whenever it merges a block with an unknown parent of format 1.

## Limits

- Peers do not detect an old disk image of a format 1 dataset whose first start is its upgrade, since that start raises the epoch.
- A format 1 version returns as a conflict on a node that lacks its name, if a carrier or a peer's state brings it after every superseding block was pruned.
- The first release stored nothing that names its last write. If that write and the index are destroyed before the upgrade, no loss is reported.
- Orphans are not carried by the migration. They wait for the catch-up like any orphan, when the names of the peers are known.
