# A backup archived a damaged attachment

**Found by** a model tester of datasets.

**Symptom.** `dagkv backup FILE` succeeded with a damaged photo, also after `verify` had found it, and replaced the last good file.

**Cause.** The files were linked without a check. The archive's SHA-256 covered the damaged bytes.

**Fix.** `LinkCheckedFiles` hashes each file, and fails while the [record](no-record-of-missing-attachments.md) has a referenced one as damaged or lost. It omits a damaged file without a reference, so deleting the keys ends the refusal.

**Other places.** A relay that is still fetching files from another one would also replace a whole backup by a partial one. Its backup waits up to a minute, and then fails.

**Cost.** A backup reads each attachment twice, and a relay scans its state once more. No backup succeeds while a referenced file is damaged or lost.

**Tests.** `backup_archives_damaged_attachment`, `TestRelayReportsDamagedAndLostAttachmentsUntilTheirKeysAreDeleted`. `TestBackupWaitsForTheAttachmentsOfAConnectedRelay` covers the wait, but not its end after a minute.
