# On a link that dropped every 10 s, a second dataset got nothing

**Found by** a model tester of datasets.

**Symptom.** The catalogue received no block in 100 s while the depot's dataset downloaded, against 21 s without drops.

**Cause.** `assignTurns` reset the start of a turn at each poll without a peer, so each connection began a new turn of 20 s.

**Fix.** The time of a turn adds up across connections, and is reset only after a long outage.

**Cost.** On such a link the first dataset shares it after 20 s, as it does on a stable one.

**Tests.** `TestTurnsFollowThePriorities`, `cuts_starve_later_datasets`.
