# Only EIO counted as damage

**Found by** a model's review of the code.

**Symptom.** By the code, one `EFSBADCRC` or `EFSCORRUPTED` from ext4, XFS or F2FS failed a start or a read although an intact copy existed.

**Cause.** `fileutil.IsUnreadable` knew only `EIO` and Windows's `ERROR_CRC`. The recovery of directories had a second predicate with `EBADMSG`.

**Fix.** `IsUnreadable` has both errors, and Windows's three for corrupt files and volumes. All callers therefore retry them, probe for an outage, and use the other copy.

**Other places.** `recovery.IsBadSector` then equalled it, and was removed.

**Cost.** A damaged directory block takes the retries of a bad sector at a start.

**Tests.** `TestChecksumErrorsOfFileSystemsAreDamage`. The cases that damage ext4 directories pass unchanged. No test makes a kernel return `EFSCORRUPTED`.
