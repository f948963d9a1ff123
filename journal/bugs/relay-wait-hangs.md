# `wait=relay` did not end although a relay had the write

**Found by** model testers of the clients and of their histories.

**Symptom.** The request stayed open after convergence.

**Causes.** The query named the block without its dot, so a relay that had it from a snapshot could not find it. It went only upstream, and the root has no upstream.
It never went to a connected relay, although after a rebuild the outbox may have nothing left to confirm.

**Fix.** The wait keeps a witness across rebuilds: the block with its dot or, if that is pruned, the heads above it. The query also follows the subscribers that lead to a relay.
A connected relay, or a tablet of a sole relay, is asked about each block that the outbox is not about to confirm. The outbox keeps the others, since it also checks for a clone's branch.

**Cost.** One lookup of the dot per wait, and one query a second in each such direction while a wait is open.

**Limit.** A tablet of an earlier release forwards only upstream, so a root relay's wait through it still needs its timeout.

**Tests.** `TestRelayWaitCrossesTabletsInBothDirections`, `TestRelayWaitEndsWithoutPendingOutboxEntry`, `TestRelayWaitEndsWhenSnapshotCarriesWrite`,
`cases/confirmations/relay_wait_hangs_after_snapshot.py`, `cases/confirmations/relay_wait_hangs_across_tablet.py`, `cases/confirmations/rebuild_leaves_relay_wait_open.py`.
