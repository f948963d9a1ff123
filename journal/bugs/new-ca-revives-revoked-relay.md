# A new CA revived the revoked relays

**Found by** a model tester of credentials and access control.

**Symptom.** After every device was enrolled with a new CA, a wiped tablet waited for a relay that the old CA had revoked, and `wait=relay` on the only relay gave 504.

**Cause.** The old revocations no longer verified, while the device table and the source relays still had the name.

**Fix.** The device table is saved with the fleet ID and its revoked names. The first start under another CA removes those devices from the table and from the source relays.

**Rejected attempts and limits.** Regarding the names as revoked for good would be unsafe: the thief of a CA key can revoke rightful relays, which are then enrolled again and must be waited for. A node that never received the revocation, or that changes its CA in its first start after an upgrade, keeps the relay and names it to its peers; a revocation by the new CA ends that.

**Cost.** A scan of the table at each of its saves, and one new setting, which earlier releases ignore.

**Tests.** `TestNewAuthorityDoesNotReviveRevokedRelay`, `cases/credentials/new_ca_revives_revoked_relay.py`.
