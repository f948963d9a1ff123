# Two senders on flaky links replaced each other's snapshot

**Found by** a model tester, with the case `two_flaky_senders_livelock_state_merge`. Each of two tablets has 4 MB only as state, and a link that is up for 8 s and down for 6 s.
The case passed in some runs. In the others the relay received 13 MB in 200 s, and installed nothing.

**Cause.** Each outage exceeds the 5 s for which a download awaits its sender, so the other tablet took over at every cut. A trace in the test network showed the rest: after those 5 s, and the new sender's 2 s of waiting for the old target,
about a second of its connection remained. And a download completes only if all ranges are from one target, while each sender replaces the ranges of the other.

**Fix.** Each time an earlier sender takes back a download whose targets diverge, other peers wait longer after a cut: 20 s, doubling up to 15 minutes. The wait so comes to exceed the outages, and one sender finishes.
A peer that has been connected for 30 s is exempt, so that a sender which has left for good does not break the 60 s for convergence. The case passed in 119 s and 124 s, with its set-up.

**Failed attempt.** The wait first grew only once every range had been received. The case passed in 142 s, but the Go test spent minutes at one chunk per connection, and timed out.

**Cost.** After such an alternation, a sender that leaves delays the next one by up to 30 s of [connected time](bug-departed-sender-delays-state-merge.md) instead of 5 s.

**What remains.** Connections of over 30 s that are still too short for the state can alternate as before. One saved download per divergent target would end that, at twice the disk space; it is not built.

**Tests.** `TestDivergentSendersOnFlakyLinksBothFinish`, `TestTakeoverDelayDoublesOnlyIfADivergentSenderReturns`. `TestKnownFaultDivergentSendersAlternateOnLongConnections` is expected to fail.
