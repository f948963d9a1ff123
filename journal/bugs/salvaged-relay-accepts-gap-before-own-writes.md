# A salvaged relay served without own writes that a connected tablet had

**Found by** the simulator, in seed 143, after a change to the protocol had renumbered the seeds.

**Symptom.** Damage destroyed three writes of a relay that only a tablet had confirmed. The tablet could not read the first one for a while. The relay served with the other two staged.

**Cause.** A relay accepts the gap of a tablet, so that one faulty tablet cannot block it. Other devices' blocks made up the count of its mark.
The outbox named the writes, but readiness ignored each entry that a peer had confirmed.

**Fix.** A replica that is not ready also waits while a connected peer counts more blocks of one of its writers than it has merged. The blocks, or that peer's state, end the wait.

**Rejected.** Waiting for every confirmed entry would never end if the confirming peer is gone. Looking for own blocks among the staged ones would read all of them at each start.

**Cost.** Such a node stays `recovering` until it has crossed the gap, which takes about 15 s. A forked writer has no reliable count, and is not awaited.

**Tests.** `TestSalvagedRelayWaitsForItsOwnBlocksBehindATabletsGap`.
