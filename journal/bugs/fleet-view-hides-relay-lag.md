# The fleet view listed a tablet behind a slow relay as current

**Found by** a model tester of the fleet.

**Symptom.** A tablet that lacked 29,107 blocks had `lag_blocks` 0 and the condition `current`.

**Cause.** The lag of a connected device was relative to the relay that observed it.

**Fix.** The lag of that relay is added, once it exceeds what counts as in flight. The blocks that the device has beyond that relay are subtracted, so a tablet that only keeps it as a standby stays current.

**Rejected.** Subtracting the device's count from the fleet's, as for a disconnected device. With 4,000 devices that count is up to a minute old, which is 15,000 blocks at peak.

**Limit.** A relay that is not connected to the answering one reports its own lag, relative to its peers. If those lag too, that part was missing, until [a later fix](fleet-view-hides-distant-lag.md).

**Cost.** None.

**Tests.** `TestLagIncludesLagOfReportingRelay`, `cases/status/fleet_view_hides_lag_behind_slow_relay.py`.
