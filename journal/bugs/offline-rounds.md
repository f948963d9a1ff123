# An offline round tried five relays

**Found by** a model tester of fleets.

**Symptom.** 4 of 10 tablets had not found the one reachable relay of 40 after 60 s.

**Cause.** A round lasted 1 s, with one dial per 200 ms.

**Fix.** A round lasts until it has dialled every known relay. Dialling all at once was rejected: each returning tablet would make 60 handshakes.

**Cost.** With 60 relays, an offline tablet dials for 12 s of each round instead of 1 s.

**Tests.** `TestOfflineRoundDialsEveryRelay`, `cases/connections/offline_rounds_miss_reachable_relay.py`.
