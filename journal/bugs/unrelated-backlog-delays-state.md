# A slow relay's unrelated backlog delayed the writes of a pruned tablet

**Found by** a model tester of recent fixes, as a regression of [the fix for replaced relays](replaced-relay-takes-state.md).
A relay lacked the write of a connected, pruned tablet for over 90 s, while another relay delivered 10 MB of other writes at 50 kB/s.

**Cause.** Between relays, `hasBacklog` took any unmerged announcement for blocks of the tablet's hole, without evidence and without a timeout.
`interruptedDeliveryAt` extended that wait across any number of reconnections.

**Fix.** With each probe, the relay asks the peer with the hole whether it has pruned the relay's newest head. If it has, the arriving blocks are those of the hole.
A ready relay ends both waits 20 s after the grace period, or after the last such answer. A relay that is not ready still waits for the whole backlog.

**Cost.** One more query of one block per probe during such a wait; the protocol is unchanged. A ready relay takes the state if the backlog starts with over 20 s
of unrelated blocks, and fills the hole afterwards unless it has a retention.

**Not changed.** If either node is a tablet, a peer that is over 4,096 blocks ahead and keeps delivering delays the merge without a timeout, as in the previous release.

**Failed attempt.** A plain timeout for ready relays failed `TestRelayTakesStateOnlyAfterTheBacklogOfAnotherRelay`, whose relay is ready and receives the blocks of the hole.

**Tests.** `TestUnrelatedBacklogDelaysStateOfAReadyRelayOnlyUntilTheTimeout` fails without the fix, with one connection, with reconnections, and with a relay that is over 4,096 blocks ahead.
`cases/snapshots/slow_relay_backlog_delays_pruned_tablet.py` is the tester's case.
