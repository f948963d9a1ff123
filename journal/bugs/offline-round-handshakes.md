# An offline round filled a slow link with handshakes

**Found by** a model tester of the fix in [bug-offline-rounds.md](offline-rounds.md), which caused it.

**Symptom.** With 60 relays, after an outage of 2 minutes, two small writes took 55 to 74 s and 240 kB on a link of 2 kB/s with a round trip of 2 s. They had taken 12 to 25 s.

**Cause.** A round dialled a relay every 200 ms until two links were open. The planner could not tell a dial that got no answer from one that was in its handshake.

**Fix.** The driver reports the TCP connect. With four handshakes running, the search starts no dial, and closes a connection before its first byte.
Two open links cancel its other dials. Counting a handshake until its timeout was rejected: four stopped relays, or a proxy, would suspend the search for 10 s at a time.

**Cost.** If many relays accept connections and stay silent, and the round trip exceeds about 270 ms, a round takes longer.

**Tests.** `TestOfflineRoundLimitsItsHandshakesOnASlowLink`, `TestSilentHandshakesDoNotStopAnOfflineRound`, `cases/connections/offline_round_congests_slow_link.py`.
