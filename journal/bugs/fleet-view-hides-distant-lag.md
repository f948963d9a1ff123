# The fleet view understated the lag behind a distant relay

**Found by** the model that fixed [the lag behind a slow relay](fleet-view-hides-relay-lag.md), as a limit of that fix.

**Symptom.** A relay that was not connected to the answering one, and its tablets, showed no lag if that relay's own peers lagged as much.

**Cause.** A relay reports its lag relative to its peers.

**Fix.** When such a report arrives, its block count is also compared with the answering relay's count of 5 s earlier. A difference of over 500 blocks is that relay's lag, and is added to that of its tablets.

| Option | Result |
|---|---|
| Compare with the count at the time of the request | Rejected: a report is up to 30 s old, which is 7,500 blocks at peak. |
| Use the report's own time | Rejected: the relays' clocks differ. |
| Pass each relay's highest known count on | Rejected: after a loss of blocks, relays would keep it alive among each other. |

**Limit.** The lag is as of the last report, [now at most 5 s old](distant-lag-is-stale.md), and omits the writes of up to 6 s. A report that took longer than that to arrive overstates it until the next one.

**Cost.** About six samples per relay.

**Test.** `TestLagIncludesLagOfDistantRelay`.
