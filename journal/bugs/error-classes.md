# Errors of writes were misclassified

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A batch that superseded over 131,072 versions got 500, and the client never matched `ErrDiskFull`.

**Cause.** The first error had no sentinel, and the second no representation in JSON.

**Fix.** The first is `ErrTooLarge`. The second has `"disk_full": true`, and keeps the code `storage`.

**Other places.** An import gets the same 413, and needs a smaller `batch_size`.

**Cost.** One new field.

**Tests.** `TestFailedImportStopsReadingItsInput`, `cases/documents/batch_over_conflicts_fails_with_500.py`, `cases/full_disks/client_does_not_match_disk_full.py`.
