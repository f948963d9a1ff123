# A tablet kept a dead connection for minutes

**Found by** a model tester of fleets.

**Symptom.** After four silent outages, a fifth of 2 s stopped sync for over 60 s.

**Cause.** Each outage doubled the timeout that closes a connection, and no peer is dialled while it has one.

**Fix.** A second handshake probes the path of a silent connection. If it succeeds, the connection is replaced. A lower cap on the timeout was rejected, since stalled links need the long one.

**Cost.** One dial per 10 s of silence.

**Tests.** `TestSilentLinkIsReplacedOnlyIfItsPathWorks`, `cases/connections/repeated_outages_keep_dead_connections.py`.
