# An import held the lines of a slow pipe

**Found by** a model tester.

**Symptom.** With `--batch-size 1`, none of 100 lines was saved while the pipe stayed open.

**Cause.** Only a full group of 2,048 rows or 1 MiB was committed.

**Fix.** A timer commits the complete batches 500 ms after the first row of a group.

**Other places.** An incomplete batch still waits, since its lines were promised one block.

**Cost.** A mutex for each row, and up to two commits a second.

**Tests.** `TestImportSavesTheCompleteBatchesOfAnIdleInput`, `cases/imports/import_holds_lines_of_slow_pipe.py`.
