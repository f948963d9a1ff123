# A destroyed format 1 write was not reported behind another tablet

**Found by** a model tester of storage faults.

**Symptom.** A tablet whose last unreplicated write of the first release was destroyed showed no `lost_writes` while it reached the relay only through another tablet. It reported the loss at its first own connection to a relay.

**Cause.** The report waits until the node has caught up with its relays, and a ready node needed a session with one for that. A fleet without relays had the same gap.

**Fix.** It suffices to have caught up with the upstream in a relay's tree, or with any peer if the node knows no relay. The node then asks its peers for the block, and the upstream forwards that query to a relay.
A refusal or a disconnect of the upstream starts the inquiry over, so a lagging or cut-off tablet causes no false report.

**Rejected,** by reasoning.

- Remembering that the recovery has passed its barrier. A restart before the report would forget that.
- Delaying readiness until the report. An unanswered query would then keep the device from serving.

**Cost.** One query per connection, repeated each second while the upstream refuses it.

**Tests.** `cases/upgrades/destroyed_format_1_write_is_unreported_behind_tablet.py`. The fleet without relays had [a bug of its own](false-format-1-loss-without-relays.md). No test covers the refusal.
