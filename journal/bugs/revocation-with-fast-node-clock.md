# A revocation took the time of a tablet that was ten years ahead

**Found by** a model tester of the fix for [a slow clock](revocation-with-slow-clock.md), which had caused it.

**Symptom.** A revoked relay's renewal stayed valid for 1,430 days, and a repeated command could not correct that.

**Cause.** `fleet revoke` signed the later of its own time and that of any node.

**Fix.** It takes the node's time only from a relay that it does not revoke. The warning names both clocks and the chosen time.

**Rejected.** Refusing on a clock difference would block an urgent revocation.

**Cost.** A slow clock of the CA's machine is not corrected through a tablet. That can end renewals early, but no enrolment. A rightful relay's fast clock is still believed.

**Tests.** `TestRevocationIgnoresClockOfTabletAndOfRevokedRelay`, `cases/credentials/revocation_takes_fast_clock_of_node.py`.
