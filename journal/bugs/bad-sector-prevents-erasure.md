# One bad sector kept deleted values on the device for ever

**Found by.** A model tester of the storage fixes, on ext4 over a block device with one bad sector.

**Symptom.** With `--retention-age`, a deleted value stayed in `unreadable/`, and health was `current` without `erasure_overdue`.

**Cause.** A regression of [keeping unreadable files](read-errors-delete-log.md): the erasure did not know that directory.

**Fix.** An erasure salvages each kept file again, and overwrites the records that it has read with zeros. It waits while the file may be a hard link of one in the log or in a backup.
If the file still exists ten minutes later, the status has `erasure_overdue`.

**Rejected.** Removing the file once the node has caught up: on a relay, the unreadable record may be the only copy of a write that the relay has confirmed.
Failing `Erase` instead would stop all later pruning by age.

**Cost.** Each erasure reads the kept files. A record with a permanent bad sector stays, with its values, and keeps `erasure_overdue` set until the operator deletes its file.

**Tests.** `TestErasureZeroesTheSalvagedRecordsOfAnUnreadableFile`, `cases/erasure/bad_sector_prevents_erasure.py`.
