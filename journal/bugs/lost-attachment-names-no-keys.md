# A lost attachment failed all backups, and no error named its keys

**Found by** a model reviewer of the fixes for backups.

**Symptom.** The only relay had lost a file. Its backups failed until no key referred to it, and an export does not show the conflicts that may do so.

**Cause.** The record of missing files has no keys.

**Fix.** The refused backup scans the live versions, and its error names the first 20 keys that refer to any damaged or lost file, and their count. The refusal stays, since an earlier backup may have the last copy.

**Other places.** The status and `verify` name only the file. The status must show no key.

**Cost.** One more scan for each such refusal.

**Tests.** `TestBackupNamesTheKeysOfALostAttachment`.
