# The backup of a refilled relay dropped the last copy of its attachments

**Found by** a model tester of the operator's tools.

**Symptom.** The only relay lost its disk, and a tablet refilled the references. The nightly backup then succeeded without the photos, and replaced the file that had them.

**Cause.** The inventory went with the disk, so the files counted as not yet uploaded. That had been accepted as a limit, since the relay cannot tell the two apart. It can refuse in both cases.

**Fix.** A file that is absent at the first complete scan of a directory has a state of its own. It fails backups until it arrives or loses its references, and is a warning after 10 minutes.
A backup also looks for references on a relay that has never had a file.

**Other places.** A restored or upgraded relay has no inventory either, and is treated alike. So is an older reference that [reaches the relay after that scan](late-reference-drops-attachment-from-backup.md).

**Cost.** A photo on a tablet that is offline while a relay is set up or upgraded fails that relay's backups until it arrives or is [acknowledged](absent-tablet-stops-backups.md). A backup of a dataset without attachments scans its values once.

**Tests.** `backup_of_refilled_relay_drops_attachments`, `TestFileThatIsAbsentAtTheFirstScanFailsBackupsUntilItsReferenceEnds`.
