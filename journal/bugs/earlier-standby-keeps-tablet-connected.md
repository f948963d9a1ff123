# A revision tie that no release is known to produce

**Found by** the model that fixed [the same tie between current relays](stopped-tablet-stays-current.md), as a limit of that fix.

**Symptom.** In a unit test with a constructed amendment, a relay listed a stopped tablet as connected for good. It was never shown on a released binary.

**Cause.** An amendment that raises a revision by 1, whatever its parity, ties with the reporter's retraction, and each relay kept the one that came first.

**Wrong guess.** The test, the known issue and the message of commit 7e73ac2 attributed that amendment to release 10de175. A model tester doubted it, and the history shows that caf0db8 and 10de175 never amend a tablet's report.
Amendments came with d3e5c4e and the parity with c4436bb, both between 10de175 and the next release. Nor does a later standby amend a report from 10de175, which has no position. So the fix is only a safeguard, and the changelog omits it.

**Fix.** A relay that meets both replaces them with a disconnected report of a higher revision, which earlier releases accept too. It takes the later condition, or without an order of positions the one with more unreplicated blocks.
Lost updates are repaired as well, since the digest of a disconnected device includes the count of its mark.

**Rejected, not built.** Correcting the parity on receipt: the raised report of an earlier reporter would tie with that reporter's own retraction. A retraction that skips revisions: it would discard the unsent write that only the standby knows.

**Limit.** One relay that receives both reports must run this release.

**Cost.** One more record in that race. No format change.

**Tests.** `TestStoppedTabletIsDisconnectedWithAnEarlierStandby`, `TestSummariesResolveARevisionTie`. Both construct the amendment; no earlier binary was run.
