# One flipped bit in the credentials prevented every start

**Found by** a model tester, from the code.

**Symptom.** A tablet with unsent writes did not start until an operator had enrolled it again.

**Cause.** The key, the enrolment and the CA had one copy.

**Fix.** Each start and each renewal keeps `FILE.copy.pem` equal to the credentials file, and a start repairs that file from it.
The copy is used only for damage: a read error, a file that still has the same key or certificate, or one of the same size with binary bytes.
A deleted file or a faulty new enrolment still fails with its error, since the node must not go on under an identity that the operator has replaced.

A control file in the data directory was rejected. Operators copy that directory to other devices, which would then have the private key.

**Other places.** The new test found that a flipped bit in the CA certificate, outside its name and key, loaded without an error. It changed the fleet ID, which voids the revocations and statements. That certificate's own signature is now checked.
`ca.pem` is on the operator's machine, and has a backup there.

**Cost.** A second file with the key. A node that may not write beside its credentials has no copy, and neither has one that has not yet started.

**Tests.** `TestCredentialsLoadFromTheirCopyOnlyAfterDamage`, `TestNodeRepairsItsCredentialsFile`. [A later fix](damaged-enrolment-revives-old-ca.md) narrowed what counts as damage.
