# A renewal by a revoked relay blocked later renewals

**Found by** a model tester of credentials and access control.

**Symptom.** A tablet that a relay with a fast clock had renewed was refused 380 days after its last contact, while it reported a later expiry.

**Cause.** Peers limited the revoked relay's renewal, but the tablet compared new renewals with the unlimited time, and discarded them.

**Fix.** One function gives the expiry time for peers, renewals and the status. A relay sends the renewer's revocation ahead of a renewal, since the exchange of revocations takes longer.

**Cost.** About 100 bytes with such a renewal.

**Tests.** `TestRenewalReplacesThatOfRevokedRelay`, `cases/credentials/renewal_by_revoked_relay_blocks_later_renewals.py`.
