# An export during `drop-staged` omitted the kept writes

**Found by** a model tester of the fix that keeps a device's own staged writes.

**Symptom.** About 0.3% of the exports of staged writes during or just after a drop were empty, with status 200 (`export_after_drop_omits_kept_writes`).

**Cause.** The sweep staged an unplaced pack again, under a new number. The read skipped the old number, and ended at the count from its start.

**Fix.** The read takes the counters again before it reports the end. A write that moves after it was read can be listed twice.

**Test.** `TestReadIncludesAPackThatIsStagedMeanwhile`.

**Cost.** One more read of the counters.
