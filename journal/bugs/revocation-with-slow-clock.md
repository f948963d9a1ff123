# A revocation from a slow clock locked out tablets

**Found by** a model tester of credentials and access control.

**Symptom.** After a relay was revoked from a machine that was 3 years behind, a tablet that it had renewed was refused, although its enrolment was valid.

**Cause.** A revoked relay's renewals end 730 days after the revocation's time, which came from that machine alone, and the limit also applied to the enrolment.

**Fix.** `fleet revoke` takes the later of its own clock and the node's. The limit is never before the enrolment's expiry, which also covers revocations that exist already.

**Rejected attempts and limits.** Letting a later revocation replace an earlier one would not spread, since the digests cover only names. Refusing on a clock difference would block an urgent revocation through a tablet with a wrong clock.

**Cost.** A node with a fast clock lengthens the validity of the revoked relay's renewals. They admit only tablets that are not revoked.

**Tests.** `TestRevocationIsNotDatedBeforeClockOfNode`, `TestRevocationWithSlowClockLeavesEnrolmentValid`, `cases/credentials/revocation_with_slow_clock_locks_out_tablets.py`.
