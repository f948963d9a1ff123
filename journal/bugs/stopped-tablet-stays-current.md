# A stopped tablet stayed `current` in the fleet view

**Found by** a model tester, in a run with random faults. A tablet with two relays wrote and stopped at once, and its standby went on listing it as connected: 8 of 12 tablets in each of two runs.

**Cause.** At the disconnect the standby amended the report with the unsent write, and the reporter retracted it. Both raised the revision by 1 under the same reporter.
Neither result superseded the other, and their digests were equal.

**Fix.** `Report.raiseRevision` gives a connected report an even revision and a disconnected one an odd revision, in every place that raises one.
A reporter that receives an amendment at the position of its own final observation keeps its own, since it may have received the write that the standby counts as unsent.

**Rejected.** A tie-break alone does not repair updates that were lost. With `IsConnected` in the digest, summaries would never match those of an earlier release.

**Cost.** One more record from the reporter in that race. No format change. No release has the bug, and a relay [also resolves such a tie](earlier-standby-keeps-tablet-connected.md) if it meets one.

**Tests.** `TestConcurrentDisconnectsConverge`, and the case `stopped_tablet_stays_current_in_fleet_view`.
