# A restored tablet waited for a former relay

**Found by.** A model tester of the API.

**Symptom.** It waited without end for an offline device that had been enrolled again as a tablet.

**Cause.** A tablet learned a new role only from a direct connection.

**Fix.** The device table records a change from relay to tablet, and a relay's answer names those devices. An answer from the device itself overrides that.

**Rejected.** Trusting any relay that lists the device as a tablet. That relay may not have heard of a change in the other direction.

**Cost.** One optional field in `Heads` and in a device record.

**Tests.** `TestRestoredTabletDoesNotWaitForARelayThatHasBecomeATablet`, `TestRestoredTabletWaitsForATabletThatHasBecomeARelay`, `cases/readiness/restored_tablet_waits_for_former_relay.py`.
