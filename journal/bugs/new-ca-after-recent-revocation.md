# A new CA still revived a relay that was revoked just before

**Found by** a model tester of [the first fix](new-ca-revives-revoked-relay.md).

**Symptom.** `wait=relay` timed out and a wiped tablet waited for the revoked relay, if the change of CA followed a kill within 5 s of the revocation, or came in the same restart as the upgrade.

**Cause.** The names came only from a setting that is saved every 5 s, and that earlier releases never wrote.

**Fix.** The first start under a new CA also takes the names from the saved revocations. The replica's first tick saves the device table before the network moves those aside.

**Rejected.** Reading `foreign-revocations.pem`: at a second change of CA, it would name devices that were enrolled again since. Saving the setting at once would help neither an upgrade nor a backup.

**Cost.** The old signatures cannot be checked, so a name counts only if every readable copy has the entry. A node that never received the revocation still keeps the relay.

**Tests.** `TestNewAuthorityDoesNotReviveRelayThatOnlyRevocationFileNames`, `cases/credentials/new_ca_revives_recently_revoked_relay.py`.
