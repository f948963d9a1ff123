# Silent sockets stayed open, and stalled handshakes blocked all others

**Found by** model testers; the stalled handshakes were a lead from reading the code.

**Symptom.** A silent socket stayed open for 162 s, not 10 s. 128 clients that stopped after their ClientHello kept every other one waiting for 10 s, which is a dial's whole timeout.

**Cause.** The timeout for slow links applied from the accept, and a handshake held its slot while it waited for the client.

**Fix.** The ClientHello or WebSocket request must be complete in 10 s; it takes no round trip. A handshake releases its slot before it reads.

**Rejected attempts and limits.** 10 s for the whole handshake would refuse the slow links that `TestServerAcceptsSlowClientAndReportsPartialFrames` and `cases/connections/congested_link.py` cover. A client that has begun its handshake therefore keeps 160 s while at most 512 sockets are unauthenticated.

Two later attempts at that limit, which `TestKnownFaultStalledHandshakeExceedsItsTimeout` shows, were built and dropped. Until its next bytes arrive, a client with a round trip of over 10 s looks like a stalled one.

| Attempt | Result |
|---|---|
| 10 s for every socket | `proxy_with_long_queue_never_connects` and two tests of slow clients fail. `congested_link` passes. |
| 160 s only for a host that has had a timeout | Both cases pass, and the test no longer shows the fault. But the stalled client gets 160 s at its second attempt, so the limit is still exceeded. By reading, a slow tablet whose address changes with each connection would never connect. |

**Cost.** A ClientHello that takes over 10 s, as through a `CONNECT` proxy with a round trip of that length, failed until [a later fix](proxy-with-long-round-trip.md). The slots no longer limit the rate of admissions to 128 per round trip.

**Tests.** `TestSilentSocketIsClosedAfterTenSeconds`, `TestStalledHandshakesDoNotDelayOthers`.
