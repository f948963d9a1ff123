# A dial request congested a slow link

**Found by** a model tester. With the relays split 30 to 30, a tablet at 2 kB/s closed its two working connections, and small writes took up to 138 s.

**Cause.** `redialLostRelays` dialled all requested relays at once, and only a search limited its handshakes.

**Fix.** A round queues the addresses. They are dialled 200 ms apart, the least recently dialled first, with at most two handshakes. A dial that connects above that limit is cancelled and queued again.

**Rejected, and not built.** Connecting to all at once and limiting only the handshakes: by estimate, 60 connects and closes alone fill that link for 8 s.

**Cost.** A round of 64 addresses takes at least 13 s. `TestDialRequestNamesALiveRelayAmongStoppedOnes` checked for all dials at the instant of the first link, which only simultaneous dials satisfy. It now requires all within 30 s, from one request.

**Tests.** `TestDialRequestLimitsItsHandshakesOnASlowLink`, and the case `dial_request_congests_slow_link`.
