# An upgrade dropped a revocation with two wrong characters

**Found by** a model, as a limit of [the repair of one character](upgrade-drops-damaged-revocation.md). The upgraded relay admitted the revoked device. It is fixed in part.

**Cause.** Earlier releases save nothing that names the CA of their revocations, so a single invalid entry counted as another CA's.

**Failed attempt (5fd08f4).** A change of CA enrols every device again, so the old CA's revocations are normally older than the enrolment. A relay whose single invalid entry was newer refused to start.

That also [refused intact data](restore-after-new-ca-refuses-start.md), and was undone.

**Fix.** That rule is back, but only for an upgrade in place of the first two releases. A restored backup is exempt: its entries were verified when it was taken, and its checksum covers them.
The error gives a step for each cause, and neither loses names: an empty file `network/signer` confirms a new CA.

**Second failed attempt.** Refusing whatever the entry's time. `new_ca_revives_recently_revoked_relay` upgrades and changes the CA in one restart, and its relay must start.

**Cost.** One manual step for a relay of those releases whose old CA has revoked a device after the new one had enrolled that relay.

**Still open** on a tablet, and for entries that are dated before the relay's enrolment, whose files equal those of that case. The node logs a warning. These designs were rejected without being built:

- Repairing two characters takes about 22 million signature checks, and each upgrade with a change of CA would pay for all of them.
- The CA's certificate has no creation time, and an Ed25519 signature does not reveal its public key.
- A restore or a copy resets the file's modification time.
- Enforcing the unverified name locks out a device that the new CA has enrolled under it, or one that a damaged name matches.
- Refusing a tablet's start strands its writes.

**Tests.** `TestUpgradeOfARelayWithoutAValidRevocationAsksForTheCause` and `upgrade_admits_device_of_damaged_revocation`.
