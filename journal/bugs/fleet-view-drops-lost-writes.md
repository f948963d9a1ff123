# The fleet view dropped `lost_writes`

**Found by** a model tester of the HTTP API.

**Symptom.** A tablet with an unacknowledged loss was listed as `reconnecting` and then `offline` once it disconnected, and the fleet's fault count fell to 0.

**Cause.** The list of codes that rank above `offline` lacked `lost_writes`, and also `upgrade_needs_relay`.

**Fix.** The list has both. The regression test showed a second way: a node announced no health code in the first second of a run, so a short
connection after a restart erased the loss too. It now takes that code from the store until its status is available.

**Cost.** None.

**Tests.** `TestFleetViewKeepsLostWritesUntilAcknowledged`, `cases/damage/fleet_view_drops_lost_writes.py`.
