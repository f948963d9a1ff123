# A read outage rewrote `FORMAT`

**Found by.** A model tester of the storage fixes.

**Symptom.** Found in the code: a start in a read outage replaced the format file, even that of a later release.

**Cause.** `CheckFormat` read the file without the outage probe, and took EIO for a bad sector.

**Fix.** It reads through the probe.

**Cost.** Such a start fails.

**Tests.** `TestReadOutageKeepsALaterFormat`.
