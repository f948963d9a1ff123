# Dial requests raised an idle tablet's traffic for days

**Found by** a model developer's measurement: 145 B/s with ten relays down, and about 1,300 B/s in a split of ten to ten, against 13 B/s without a fault.

**Cause.** A tablet dialled every requested address every 30 s, for up to 7 days.

**Fix.** After 5 minutes of requests for an address, it shares a budget per request: four addresses that fail and two that answer, in turn. A new address, a restart or a reported network change starts at the full rate.
The two figures fell to 86 to 87 B/s and 371 to 462 B/s, in one run each.

**Rejected, and not built.** A backoff per address. It breaks the 60 s for a single cut-off relay whose route returns late, which `TestTabletDialsTheRelayThatItsUpstreamCannotReach` requires. So up to four stopped relays cost as much as before.

**Cost.** In a longer outage of more relays, one tablet needs 30 s per four failing addresses, or per two answering ones, to try them all. `TestKnownFaultOldDialRequestsFindARestoredRouteLate` shows that.

**Test.** `TestOldDialRequestsShareABudget`.

**Measured cost.** A model tester cut off six depots that only one tablet reached. They rejoined in 58 to 93 s in five runs, and in 31 s in two runs without the limit.
The limit stays: the traffic affected every tablet for days.
