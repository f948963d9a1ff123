# The backlog of a reconnected site arrives twice

**Found by** a model tester of the transfer protocol, with `cases/connections/healed_site_sends_backlog_twice.py`.

**How it showed.** A relay and its tablet returned with the same 1,200 blocks, four times. In 3 of 10 runs another relay received 1.25 to 1.43 copies of each block, depending on the order of the connections.

**Causes and fixes.** The traces showed four.

| Cause | Fix |
|---|---|
| A node's own writes were taken to have one path, so they went up and on without claims. But a relay's have also reached its tablets, and the upstream that it had a moment earlier. | On a new connection between relays, 128 own writes need the lease, and count as a backlog. |
| A claim between relays was granted during any upload, also one of the same backlog. | It waits for an upload that is too large for a shared fetch. |
| The first 127 blocks of a backlog, and those that arrived after a Stop, were pushed without claims. | Such a catch-up is a backlog from its first block to its last. |
| A relay began its idle sleep of a second with a standby's offer open. The next check judged the upstream by that outdated offer, and avoided a sound root. The next backlog then met a split tree. | A node with an open offer is not idle. |

**Failed attempts.** Counting a relay's own blocks as a backlog was not enough, since the first hop had no claims either. Refusing only the claims of new connections left up to 403 duplicates, which came through the root.

**Rejected.** Claiming a relay's own writes by ID. A claim of 1,024 blocks may exceed a short connection.

**Cost.** A relay stream that needs a claim waits for the time slice and the drain of a tablet's upload of over 1,024 foreign blocks: 3.9 s in the Go test. That delayed unrelated writes, and [a later fix](slow-upload-delays-relays.md) replaced it. A node with an open offer checks five times a second.

**Tests.** `TestOwnBacklogOfARelayIsClaimedBeforeItIsPushed`, `TestBacklogOfARelayWaitsForTheSameUpload`, `TestOfferOfAStandbyPreventsTheIdleSleep`.
