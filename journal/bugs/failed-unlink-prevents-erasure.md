# One failed unlink kept overwritten values in an index table

**Found by.** A model tester of the storage fixes, with EIO injected into `unlinkat`.

**Symptom.** Tables with overwritten values stayed until a restart, without `erasure_overdue`.

**Cause.** Pebble tries to remove an obsolete table once, and the catalog also dropped its deferred removals after one attempt.

**Fix.** The catalog keeps each failed removal, and repeats it at every save and at every step of the eraser. One that fails for ten minutes sets `erasure_overdue`.
Pebble removes tables asynchronously, so a check at the end of `Erase` would have missed some.

**Also checked.** Log files, copy files and the value cache already retry. A failed removal in `edits/` or `partial/blocks/` was repeated only at the next start, until [a later fix](failed-removal-of-transfer-files.md).

**Cost.** None.

**Tests.** `TestFailedRemovalOfATableIsRetried`, `cases/erasure/failed_unlink_prevents_erasure.py`.
