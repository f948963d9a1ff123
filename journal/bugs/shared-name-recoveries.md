# Two tablets with one name recovered without end

**Found by.** A model tester of access control.

**Symptom.** On different relays, each tablet kept refusing local writes and logging rollbacks of its intact disk. No node named the cause.

**Cause.** Each took the other's mark for that of an earlier run, recovered, and raised the epoch, which did the same to the other.

**Fix.** A run that has ended raises no epoch. After two recoveries from the marks of one run, a further epoch of that run proves that it is alive. The device then stays ready, and logs the shared name.

**Rejected.** Stopping after one recovery. A forced start can leave a higher epoch on a peer that the first recovery did not reach.

**Cost.** Up to two short recoveries remain for each start of either device.

**Tests.** `TestRunningDeviceWithTheSameNameCausesNoEndlessRecoveries`, `cases/credentials/shared_name_causes_endless_recoveries.py`.
