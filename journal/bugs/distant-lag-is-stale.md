# The lag behind a distant relay was up to 30 s old

**Found by** the model that fixed [the lag behind a distant relay](fleet-view-hides-distant-lag.md), as a limit of that fix.

**Symptom.** A relay that had merged nothing for 29 s, and lacked 7,250 blocks, was listed without a lag by a relay that was not connected to it.

**Cause.** That lag is computed when a report arrives, and a relay whose own count stood still sent one only every 30 s.

**Fix.** A relay reports itself every 5 s, the age up to which a backlog counts as in flight, while another relay is neither connected to it nor reported to be down.

**Rejected, not built.** Taking silence for an unchanged count. With 4,060 devices a relay that keeps up is silent for 30 s too, so that helps only small fleets.

**Limit.** The lag omits the writes of up to 11 s, where it was 36 s. A relay of an earlier release still reports every 30 s.

**Cost.** None while all running relays are connected to each other and every known relay has reported once. Otherwise, for the busiest of 60 relays with 4,000 tablets, in the tables of the unit tests, one run each:

| Connections | Before | After |
|---|---|---|
| One relay lacks half of them | 32.5 kB/s | 36.8 kB/s |
| Each relay has about nine | 68.8 kB/s | 75.2 kB/s |

**Test.** `TestLagOfADistantRelayRisesBetweenHeartbeats`.
