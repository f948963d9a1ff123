# After a change of CA, one flipped bit stopped a relay

**Found by** a model tester of the fix for [damaged revocation files](damaged-revocation-file.md), which had caused it.

**Symptom.** In a fleet that had once changed its CA, a relay refused to start after a flipped bit in one revocation file, after the loss of one, and after the documented repair.

**Cause.** Both files kept the old CA's entries for good. Those cannot be verified, and counted as intact only if both files had them, so the intact file looked damaged too.

**Fix.** The first start under another CA moves them to `foreign-revocations.pem`, and the two copies hold only entries that can be verified. `signer` is written last, so a crash repeats the move.
A start with the old credentials takes its revocations back from that file.

**Rejected.** Deleting the old entries: one start with the wrong credentials would erase every revocation.

**Cost.** One more file, which only a change of CA reads.

**Tests.** `TestDamagedRevocationCopyIsRepairedAfterChangeOfAuthority`, `cases/credentials/flipped_bit_after_new_ca_prevents_start.py`.
