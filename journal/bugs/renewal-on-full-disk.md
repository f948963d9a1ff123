# A renewal that arrived on a full disk was never saved

**Found by** a model tester of credentials and access control.

**Symptom.** A tablet was refused 200 days after its last contact, with an unsent write.

**Cause.** It presented the renewal from memory, so no relay issued another, and the failed saves were not repeated.

**Fix.** The retry of revocations covers renewals. A start also copies a saved renewal to a credentials file that lacks it.

**Cost.** A tablet with a read-only credentials file logs a warning at each start and stop.

**Tests.** `TestRenewalIsSavedAfterDiskFailure`, `cases/credentials/renewal_on_full_disk_is_forgotten.py`.
