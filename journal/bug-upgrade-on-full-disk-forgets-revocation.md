# A relay that is upgraded on a full disk forgets a revocation

**Found by** a model tester of [the reserve](bug-unsaved-revocation-is-confirmed.md). It is open. A relay first starts this release with 0 free bytes, receives a revocation, and stops before space returns.
It confirms nothing, but admits the revoked device until a peer resends the revocation.

**Cause.** `resetReserve` cannot allocate `reserved-revocations.pem`. By reading, it is also not retried while a revocation is unsaved.

**Designs, none of them built.**

- Taking the space from `index/RESERVE`: no earlier release creates that file, so it is missing for the same reason.
- Overwriting another file of `network/` in place: that risks the known addresses or the renewal, and those files may be absent.
- Refusing to start without the reserve: that ends the reads and uploads that a full disk must allow.

**Test.** The case `upgrade_on_full_disk_forgets_revocation` is an expected failure.
