# Nothing recorded which attachments were lost or damaged

**Found by** model testers of datasets and of the operator's tools.

**Symptom.** `verify` and the health passed on a relay that had lost a referenced file. The only relay did not repair a damaged file from a connected tablet, and forgot the damage at a restart.

**Cause.** Three places each knew a part: the copier had the absent files, the file store the damaged ones, and `Verify` looked only at files that existed. None was durable, and the copier took a damaged file for present.

**Fix.** One record (`internal/attachment/record.go`) has each referenced file that is absent, lost or damaged. The copier asks relays and tablets about all three, and the status, `Verify` and backups read it.
`pinned/INVENTORY` saves it, with a checksum per entry. It also lists a relay's stored files, since only that tells a lost file from one that a tablet has yet to upload.
A log position in place of that list was rejected: a snapshot brings references without passing through the log.

**Other places.** A pinned file that vanished or was truncated blocked its upload silently, and now counts as damaged. A file with trailing bytes passed `Verify`.
The end of a mark was saved only at the next scan, so a restart could shorten the 30 days of a file that was deleted twice.

**Limit.** A wiped relay cannot tell a file that is lost everywhere from one on an offline tablet. It [refuses backups](backup-of-refilled-relay-drops-attachments.md) for both.

**Cost.** 49 bytes on disk per attachment, at most one more fsync a second, and a stat per referenced file in each scan. While a file is lost or damaged, scans repeat in up to 5% of the time. Earlier releases ignore the new file.

**Tests.** `verify_misses_lost_attachment_file`, `sole_relay_ignores_intact_attachment`, `TestRelayReportsDamagedAndLostAttachmentsUntilTheirKeysAreDeleted`, `TestSoleRelayRepairsAttachmentsFromATablet`, `TestInventoryKeepsTheTimeOfAnAbsenceAndSkipsDamagedEntries`.
