# A revocation by the new CA on a full disk revived a revoked relay

**Found by** a model tester of [the previous fix](new-ca-ignores-reserved-revocations.md), on real processes.

**Symptom.** A relay's disk stayed full across the revocation of the only other relay, a change of CA, and a revocation by the new CA. After a restart, `wait=relay` gave 504.

**Cause.** One valid entry in the reserve or the marker files made all others count as damaged. The first start under the new CA had not been able to save its device table.

**Fix.** Beside a valid entry, one without a valid signature counts as another CA's unless the repair of one character makes it valid.

**Cost and limits.** Such a start tries up to four repairs of 12,000 signature checks each. An entry that is damaged beyond them can make the node forget the name in it, until that device or a peer names it again.
That needs a node that has never saved a revocation of its CA in the two copies.

**Tests.** `TestUnsavedRevocationOfTheNewAuthorityHidesNoEarlierOne`, `TestDamagedReserveEntryBesideAValidOneIsNoChangeOfAuthority`, and the case `second_revocation_revives_relay_after_new_ca`.
