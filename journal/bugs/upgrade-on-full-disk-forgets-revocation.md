# A relay that was upgraded on a full disk forgot a revocation

**Found by** a model tester of [the reserve](unsaved-revocation-is-confirmed.md). A relay first started this release with 0 free bytes, received a revocation, and stopped before space returned.
It confirmed nothing, but admitted the revoked device until a peer resent the revocation.

**Cause.** `resetReserve` cannot allocate `reserved-revocations.pem`. By reading, it is also not retried while a revocation is unsaved.

**Fix.** While the reserve is not allocated, each unsaved revocation goes into the name of an empty file, which needs no data block. A start reads these names, and the next successful save removes the files.

**Cost and limits.** Up to 128 inodes. The disk needs a free inode and room in the directory, so fewer may fit: a full ext4 cannot extend the directory's block, and kept 31 of 41 revocations with names of 8 or 9 bytes, and 20 of 41 in another test.
That stays open. Shorter names, or further directories, would only move the limit. Earlier releases ignore the files.

**Rejected without being built.**

- Taking the space from `index/RESERVE`: no earlier release creates that file, so it is missing for the same reason.
- Overwriting another file of `network/` in place: that risks the known addresses or the renewal, and those files may be absent.
- Refusing to start without the reserve: that ends the reads and uploads that a full disk must allow.

**Tests.** `TestRestartKeepsAnUnsavedRevocationWithoutAReserve`, and the case `upgrade_on_full_disk_forgets_revocation`.
