# A revocation that arrived on a full disk was never saved

**Found by** a model tester of credentials and access control.

**Symptom.** After a clean restart, 45 s after the space had returned, a relay admitted the revoked tablet.

**Cause.** The failed save was only logged. Peers did not resend the revocation, since the digests in memory were equal.

**Fix.** `saveSecrets` writes whatever is unsaved, and after a failure runs again every second and at `Close`. The creation of `network/` is now durable too.

**Rejected attempts and limits.** A node that stops while its disk is still full forgot the revocation, which was [a further bug](unsaved-revocation-is-confirmed.md).

**Cost.** None while the disk works.

**Tests.** `TestRevocationIsSavedAfterDiskFailure`, `cases/credentials/revocation_on_full_disk_is_forgotten.py`.
