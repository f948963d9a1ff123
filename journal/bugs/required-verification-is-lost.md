# A required verification could be lost

**Found by** a review of the design.

**Symptom.** None was observed. A crash after an installation, or a failed write, left a state with omitted keys until the next day.

**Cause.** The requirement followed the installation without an fsync, and its error was ignored.

**Fix.** The installation records it before the checkpoint that precedes the switch, and fails otherwise.

**Other places.** Layers had the same code. Any neighbour's equal digest still satisfies the requirement.

**Cost.** None.

**Tests.** `TestInstallationRecordsItsRequiredVerification`.
