# A refused revocation left a line of spaces in revoked.txt

**Found by.** A model tester of the latest fixes. It is a regression of [an earlier fix](operator-input-errors.md).

**Symptom.** After one `fleet revoke` against a node of another CA, a loop over `revoked.txt` failed with "device name is empty".

**Cause.** The command overwrote the refused name with spaces.

**Fix.** It removes its entries in reverse order, and truncates the file while the entry is the last line. The append and the truncation hold a lock on `revoked.lock`.

**Rejected.** A truncation without the lock can remove the name that another process appends after the size check. A lock on the list itself would truncate it on Windows.

**Cost.** One more file in the fleet directory. A revocation waits up to 5 s for the lock, and then continues without it.
The spaces remain if another command has appended a name during the refused request, or if the lock is unavailable. The lock was not run on Windows.

**Tests.** `TestRemovedLastEntriesLeaveNoLine`, `TestRemovedEntryKeepsConcurrentAppends`, and the case `refused_revocation_leaves_blank_line`.
