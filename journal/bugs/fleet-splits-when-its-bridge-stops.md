# A fleet split again when the tablets that joined it stopped

**Found by** a model tester of the topology.

**Symptom.** Two groups of relays could not reach each other, and synced through tablets. Those tablets stopped. The others reached both groups, but the fleet stayed split, and every node reported `current`.
The tester's case failed in 1 of 4 runs.

**Cause.** A tablet dialled a third relay only if it had lost that relay itself, and only until one link had turned out to be redundant.
The relays knew all along that they were apart, and told nobody.

**Fix.** A relay asks its followers in turn to dial the relays that it cannot reach, with control message 7. Earlier releases ignore it. The existing rule for bridges decides whether the link stays.
Keeping every redundant link between the groups was rejected: it does nothing for a tablet that has restarted, or has never had such a link.

**Cost.** While a relay is down, every other relay causes up to four dials of it by tablets in 10 s, and at most one in 30 s on each tablet. That lasts until the relays forget the address, after 7 days of uptime.
If few followers reach both groups, the rotation takes 2.5 s per follower to find one. Relays with `--discovery=false` send no request.

**Tests.** `TestTabletDialsTheRelayThatItsUpstreamCannotReach`, `TestDialRequestsRotateAmongTheFollowers`, `cases/connections/fleet_splits_when_bridge_tablet_leaves.py`.
With the fix, 14 to 16 of the tester's 16 tablets had a link to both groups, so the set-up of its case failed. The case now keeps four spare tablets that have never reached the other group.
It fails without the fix, and converged in 2.3 s with it.
