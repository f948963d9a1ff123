# A read outage at a start deleted a tablet's revocations

**Found by.** A model tester of the storage fixes, on ext4 over a block device that returns EIO.

**Symptom.** The tablet started without revocations, and after the outage it sent new values to a revoked device.

**Cause.** `loadRevocations` read without the store's outage probe, took each EIO for a bad sector, and removed both copies.

**Fix.** It reads through the probe, so an outage fails the start. A file with a confirmed bad sector is renamed, and each start reads it again.

**Cost.** A tablet does not start during such an outage. A renamed file stays until the operator deletes it.

**Tests.** `TestRevocationsSurviveReadErrorsInBothCopies`, `cases/credentials/read_outage_drops_revocations.py`.
