# Misspelled ranks were ignored

**Found by** a model tester of reverts, documents and purges.

**Symptom.** A patch in a batch had `rank`, as the query parameter is called. It got 200, and a concurrent "on site" then overwrote its "completed".

**Cause.** Unknown fields of an operation are ignored.

**Fix.** A patch with an unknown field whose name contains `rank` is refused, and so is a batch with `rank` or `ranks` outside its operations.

**Other places.** Such a field stays ordinary data in a put, so imports are unaffected.

**Cost.** None.

**Tests.** `TestMisspelledRanksAreRefused`, `cases/documents/misspelled_ranks_are_ignored.py`.
