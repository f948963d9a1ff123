# A truncated index was never rebuilt

**Found by.** A model tester of the storage core.

**Symptom.** After index tables were truncated under a running relay, scans and writes failed with `EOF`, and its health stayed `current`.

**Cause.** Pebble does not report a short read as corruption.

**Fix.** The file system of the index reports it as damage.

**Also checked.** A start already compares the size of each table with the catalog.

**Cost.** None.

**Tests.** `TestTruncatedTableRequestsARebuild`, `cases/damage/truncated_index_is_never_rebuilt.py`.
