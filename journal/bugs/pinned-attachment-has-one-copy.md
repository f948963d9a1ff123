# One bad sector destroyed an acknowledged attachment

**Found by** reading the documented limits.

**Symptom.** Until a relay had the content, one flipped bit on the writer lost it for good. A block in that state has two copies.

**Cause.** A pinned file was stored once.

**Fix.** A local write also commits a copy in `attachments/duplicates/`, which stays until the pin ends. A read, a backup or the next pass renames it over a damaged or lost pinned file, which needs no space, and then copies it again.
A tablet adds the copies that it lacks after an upgrade or a restore. A write without room for both is refused.

**Other places.** A relay's pin from a peer has no duplicate, since the peer keeps the file. The only relay pins nothing, and relies on its backups as before. Two copies that are damaged in different extents are not combined.

**Cost.** Twice the disk space and the written bytes for each pinned attachment, and two more fsyncs per write. An offline tablet has room for half as many.

**Tests.** `TestPinnedAttachmentSurvivesTheLossOfOneCopy`. `TestDamagedAttachmentsAreReportedAndRepaired` now damages both copies.
