# A standby of an earlier release kept a stopped tablet connected

**Found by** the model that fixed [the same tie between current relays](bug-stopped-tablet-stays-current.md), as a limit of that fix.

**Symptom.** A relay listed a stopped tablet as connected for good.

**Cause.** Release 10de175 raises a revision by 1, whatever its parity. Its amendment then tied with the reporter's retraction, and each relay kept the one that came first.

**Fix.** A relay that meets both replaces them with a disconnected report of a higher revision, which earlier releases accept too. It takes the later condition, or without an order of positions the one with more unreplicated blocks.
Lost updates are repaired as well, since the digest of a disconnected device includes the count of its mark.

**Rejected, not built.** Correcting the parity on receipt: the raised report of an earlier reporter would tie with that reporter's own retraction. A retraction that skips revisions: it would discard the unsent write that only the standby knows.

**Limit.** One relay that receives both reports must run this release.

**Cost.** One more record in that race. No format change.

**Tests.** `TestStoppedTabletIsDisconnectedWithAnEarlierStandby`, `TestSummariesResolveARevisionTie`. Both imitate the earlier release; its binary was not run.
