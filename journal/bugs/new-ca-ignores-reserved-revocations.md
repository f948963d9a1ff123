# A new CA revived a relay that was revoked on a full disk

**Found by** a model, by reading, and then reproduced on real processes. A relay received the revocation of the only other relay at 0 free bytes, and was killed. After a change of CA, its `wait=relay` gave 504.

**Cause.** `ListPreviouslyRevoked` read only the two copies. The revocation was only in [the reserve](unsaved-revocation-is-confirmed.md) or in [a marker file](upgrade-on-full-disk-forgets-revocation.md).

**Fix.** It reads those too. The next save moves their entries of another CA to `foreign-revocations.pem`, like those of the copies.

**Rejected.** Only reading them: they stayed in place under the new CA, so a second change of CA would forget a relay that was enrolled again under that name.

**Cost and limits.** These entries have one copy, and the old signature cannot be checked. A single entry is first tried as a damaged one of the current CA, which checks up to 12,000 signatures at that start.
If the previous release changed the CA and left such an entry, the upgrade can forget that name once, until the device or a peer names it again.

**Tests.** `TestChangeOfAuthorityListsAnUnsavedRevocationOnce`, `TestDamagedReserveEntryIsNoChangeOfAuthority`, and the case `new_ca_revives_relay_revoked_on_full_disk`.
