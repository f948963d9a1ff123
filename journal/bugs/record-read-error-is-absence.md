# A read error made `FLEET` and `HOLES` count as absent

**Found by.** A model tester of the storage fixes.

**Symptom.** Found in the code: a start in a read outage or without memory forgot the relays and the hole heads of the device, and then overwrote them.

**Cause.** `readRecordFile` returned nil for every error.

**Fix.** The store reads those files once, at its start, through the outage probe. Only a missing file, a wrong checksum or a confirmed bad sector counts as absent.

**Cost.** Any other read error fails the start.

**Tests.** `TestStartFailsIfARecordFileCannotBeOpened`.
