# An old backup revives a revoked relay after a change of CA (open)

**Found by** a model tester of the operator's tools, on real processes.

**Symptom.** A tablet is backed up, a relay is revoked, the fleet changes its CA, and the backup is restored. That tablet waits for the revoked relay, and so does every tablet that is wiped later.
Two random sequences of operations also stalled on a revoked relay after a change of CA, while a node ran release 10de175. That release has no code to forget one. They were not reduced further.

**Cause.** [A node forgets](new-ca-revives-revoked-relay.md) only the names that its own directory knew as revoked, once. The backup has the relay and no revocation, and names the relay to its peers, which have kept nothing that refutes it.

**Not fixed.** The new CA may enrol the same name, and a device record does not say under which CA it was learned. These designs were considered, and none was implemented.

| Design | Reason against it |
|---|---|
| Peers keep the forgotten names until that device connects, ignore them in other tables, and tell a waiting node | A peer that has not met the newly enrolled relay would end the wait for it, so reads could go backwards. |
| A restored node drops the relays that it learned under another CA | Existing backups name no CA unless they have a revocation. Relays that are restored together would not wait for each other. |
| Each record, and each relay name on the wire, carries its CA; peers refute only those of the old one | Safe, but it changes the device table, the fleet record and four messages, and earlier releases drop the field. That is riskier than a stall that an operator can end. |
| Peers send their forgotten names in the hello, and the receiver drops those records that it has from the old CA | Existing backups do not say which records those are, so it could drop a relay that was enrolled again. A node that first meets an uninformed peer still passes the name on. It also needs removal from a running device table and readiness machine. |

**Workaround.** [Revoke the name](../../docs/security.md#a-new-ca) under the new CA.

**Test.** `cases/credentials/old_backup_revives_relay_after_new_ca.py`, an expected failure.
