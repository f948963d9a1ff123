# A new name did not end the wait beside an unreachable block

**Found by.** A model tester of the operator's tools.

**Symptom.** A waiting tablet that was enrolled under a new name stayed `recovering`, although an empty directory was ready in 3 s.

**Cause.** It looked like a restored disk that nobody remembers, which accepts no gap.

**Fix.** `FLEET` records the change of name until the device is ready, and a renamed device accepts a gap as a new one does.

**Rejected.** Making it `joining`. Joining peers do not count each other, so a fleet of copied directories would never open.

**Cost.** One byte in `FLEET`.

**Tests.** `TestRenamedDeviceServesBesideAnUnreachableBlock`, `cases/damage/renamed_device_waits_for_unreachable_block.py`.
