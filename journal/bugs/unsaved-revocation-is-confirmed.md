# A node confirmed a revocation that it had not saved, and forgot it at a restart

**Found by** a model, as a limit of the fixes for [a full disk](revocation-on-full-disk.md) and [a hanging fsync](stalled-fsync-blocks-revocations.md).

**Symptom.** `fleet revoke` gave no warning, although the only peer had 0 free bytes. After a kill, that peer admitted the revoked tablet.

**Cause.** Every revocation that a peer sent counted as its confirmation, and a node sends from memory. Every save needed new disk space.

**Fix.** A frame of an unsaved bucket repeats its first entry. The receiver enforces and spreads it, but takes it for no confirmation.
The sender resends a requested bucket once it is saved. A node that revokes itself takes the peer's refusal as the confirmation, so that refusal now follows the save.
What the two copies cannot take goes into `reserved-revocations.pem`, which is allocated beforehand and overwritten in place.

**Rejected designs.** Withholding unsaved revocations: a full relay would hide them from its tablets. Withholding only the answer to a request:
a flood that returns through a third node counts too. A new message kind: earlier releases ignore it, and a refusal is a single frame.

**Cost.** 32 KiB and one file write at the first start. One more entry in most flooded frames. `fleet revoke` waits 10 s and warns if every peer's disk is full.
A device that delivers its own revocation stays connected for the save, at most 1 s.

**Limits.** A disk that takes no write at all cannot keep anything: one that hangs, or a full one that copies on write. The reserve holds at least 128 revocations, in one copy.
Earlier releases neither set nor read the mark.

**Tests.** `TestUnsavedRevocationIsSpreadButNotConfirmed`, `TestRestartKeepsAnUnsavedRevocation`, `TestReserveSurvivesRestartsOnAFullDiskAndIsReused`, and the case `restart_on_full_disk_forgets_revocation`.
`TestKnownFaultRestartForgetsARevocationAfterEveryWriteFailed` shows the limit.
