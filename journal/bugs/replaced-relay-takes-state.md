# A replaced relay took a tablet's state while another relay was delivering the blocks

**Found by** a model tester of the operator's tools, on caf0db8. An empty relay was fetching 513 large blocks from another relay at 10 Mbit/s. It took a pruned tablet's snapshot, and lacked 394 of them.
With small blocks, one TCP reset had the same effect.

**Cause.** `mayDeliver` waited for a peer that lacked the tablet's head only if it was over 4,096 blocks ahead, and only while it was connected.
Probes and the filling of holes, which came later, already made `cases/readiness/replaced_relay_loses_history.py` pass. But a relay with a retention fills no hole,
and every needless hole ends the relay's watches and makes its tablets take state.

**Fix.** Between relays, `hasBacklog` compares heads and no count: the receiver waits until it has merged what the other relay had announced at the end of the grace period.
A catch-up that a lost connection interrupts keeps the wait for 10 s after its last progress. A block that has already arrived no longer starts a download, which a run of the case had shown.
The count remains for tablets, where it only delays a merge.

**Cost.** The writes that only a pruned tablet has reach a relay after its backlog from another relay, and up to 10 s later if that relay fails meanwhile.

**Failed attempt.** The first tests had small blocks, which all arrived within the grace period, and so passed without the fix.

**Tests.** `TestRelayTakesStateOnlyAfterTheBacklogOfAnotherRelay` and `TestRelayWaitsForADeliveringRelayAcrossReconnections` fail without the fix.
`TestRelayTakesStateIfADeliveringRelayDoesNotReconnect` checks that the wait ends.
