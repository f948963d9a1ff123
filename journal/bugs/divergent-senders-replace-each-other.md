# Two senders on flaky links replaced each other's snapshot

**Found by** a model tester, with the case `two_flaky_senders_livelock_state_merge`. Each of two tablets has 4 MB only as state, and a link that is up for 8 s and down for 6 s.
The case passed in some runs. In the others the relay received 13 MB in 200 s, and installed nothing.

**Cause.** Each outage exceeds the 5 s for which a download awaits its sender, so the other tablet took over at every cut. A trace in the test network showed the rest: after those 5 s, and the new sender's 2 s of waiting for the old target,
about a second of its connection remained. And a download completes only if all ranges are from one target, while each sender replaces the ranges of the other.

**Fix.** Each time an earlier sender takes back a download whose targets diverge, other peers wait longer after a cut: 20 s, doubling up to 15 minutes. The wait so comes to exceed the outages, and one sender finishes.
A peer that has been connected for 30 s is exempt, so that a sender which has left for good does not break the 60 s for convergence. The case passed in 119 s and 124 s, with its set-up.

**Failed attempt.** The wait first grew only once every range had been received. The case passed in 142 s, but the Go test spent minutes at one chunk per connection, and timed out.

**Cost.** After such an alternation, a sender that leaves delays the next one by up to 30 s of [connected time](departed-sender-delays-state-merge.md) instead of 5 s.

**Long connections.** Connections of over 30 s that were still too short for the state alternated as before, through the exemption: with 40 s of 80 s, the relay had not merged both states after 25 periods.
So from the second takeover within the delay, the exemption's 30 s double too, for the download's earlier senders only.
Deriving them from the delay was rejected, since long outages with short connections would then raise them for nothing.

**What remains.** After such an alternation, a sender that leaves for good delays the other by 60 s, doubling up to 15 minutes, instead of 30 s. That bounded wait replaces an endless transfer.
One saved download per divergent target would avoid both, at twice the disk space; it is not built.

**Tests.** `TestDivergentSendersOnFlakyLinksBothFinish`, `TestDivergentSendersOnLongConnectionsBothFinish`, `TestTakeoverDelayDoublesOnlyIfADivergentSenderReturns`, `TestExemptionAgeDoublesOnlyAfterRepeatedEarlyTakeovers`.
`TestKnownFaultDepartedSenderDelaysAPeerAfterLongAlternation` is expected to fail.
