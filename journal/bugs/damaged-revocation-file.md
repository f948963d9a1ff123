# One flipped bit let a revoked tablet in

**Found by** a model tester of disk faults.

**Symptom.** After a flipped bit in `revocations.pem`, a relay served the revoked tablet. After a bad sector in it, a tablet did not start.

**Cause.** There was one copy. An invalid entry was skipped, and any read error was fatal.

**Fix.** There are two copies, and a start takes each entry from either and repairs the other. If the intact entries are smaller than each copy, a revocation is lost, and a relay refuses to start. Entries of another CA are kept, so that a start with the wrong credentials erases nothing.

**Rejected attempts and limits.** At first an invalid entry counted as another CA's if both copies had it, which missed the same damage in both; the file `signer` now decides. Reading the name from a damaged entry was rejected: a flipped bit can turn it into the name of a rightful device. A tablet with damage in both copies starts, since refusing would strand its writes. Before the first start after an upgrade there is one copy, and a flipped bit in its only entry was [a further bug](upgrade-drops-damaged-revocation.md).

**Cost.** A second file and fsync per revocation. A relay with damage in both copies needs an operator.

**Tests.** `TestDamagedRevocationCopyIsRepaired`, `TestRelayRefusesToStartWithoutIntactRevocations`, `TestRevocationsSurviveCredentialsOfAnotherFleet`, `cases/credentials/flipped_bit_drops_revocation.py`, `cases/damage/unreadable_auxiliary_file_prevents_start.py`.
