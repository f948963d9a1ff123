# An older observation erased "Offline with unsent changes"

**Found by** a model tester of the fleet.

**Symptom.** Every relay listed a tablet with the only copy of 5 writes as `offline` with `unreplicated_blocks` 0, for good.

**Cause.** Reports were ordered by the time of their publication. A standby with a half-open connection, or a relay that resumed after a pause, published what it had seen before those writes.

**Fix.** A report has the device's own position: run, epoch and merged count. A relay publishes no observation with an earlier position than the report that it holds,
and a relay that meets two reports gives the later position the greater revision. At equal positions, a takeover needs bytes from the device after the other report.
The reverse case was wrong too: a standby that alone had heard of the writes never published them. It now does when its connection ends.

**Rejected.** Comparing only `LastContact`. A resumed relay reads old messages at a new time, and a relay with a slow clock could not have taken over any device.

**Cost.** About 4 bytes per record. Relays of earlier releases ignore the field, and their reports are ordered as before.

**Tests.** `TestOlderObservationNeverHidesUnreplicatedWrites`, `TestTakeoverNeedsContactAfterDisconnect`, `cases/confirmations/standby_erases_only_copy_warning.py`, `cases/confirmations/paused_relay_erases_only_copy_warning.py`.
