# `wait=relay` succeeded although no other relay had the write

**Found by** model testers of the clients, of the clients' histories, of the HTTP API and of the operator's tools.

**Symptom.** A relay answered 200 while the only other relay was stopped.

**Causes.** A changing tree forwarded the relay's query back to it, and it answered for itself. Or it did not know of the other relay, and accepted a
tablet's copy: that relay had joined through a tablet, or the writer had been forced to be ready on another relay's backup.

**Fix.** A relay denies the blocks of an `on-relay` query that it has open itself. A relay that knows no other marks its outbox as urgent, and a tablet
answers that with the name of another relay before it sends a count. The relay sends the outbox again when the flag changes.

**Rejected.** A field for the query's origin, which the tablets of released versions would drop when they forward it. Naming a relay on every connection,
which costs every tablet bytes that only a sole relay needs.

**Cost.** A wiped device now also waits for a relay that is known only through a tablet, until that answers or is revoked.

**A wrong lead.** A sole relay cannot confirm a write by pruning it: no kind of pruning passes the first unreplicated write. One with 100,000 such writes and a budget of 1 MiB pruned nothing.

**Tests.** `TestRelayDoesNotAnswerItsOwnQuery`, `TestTabletNamesOtherRelayBeforeItConfirmsWrite`, `cases/confirmations/relay_confirms_its_own_write.py`,
`cases/confirmations/forced_relay_confirms_without_relay.py`, `cases/confirmations/relay_wait_ignores_relay_behind_tablet.py`.
