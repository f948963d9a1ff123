# Two seconds of read errors deleted an intact log

**Found by.** A model tester of the storage core.

**Symptom.** While every read failed with EIO for 2 s, an offline tablet lost all 200 of its acknowledged writes, and then reported
`current`.

**Cause.** EIO counted as a bad sector. The index was declared damaged, and the salvage skipped every sector of every log file, and then
removed the files.

**Fix.** `recovery.RetryFS` reports a bad sector only if `FORMAT` is readable between two failed reads. Otherwise the call fails, nothing
counts as damaged, and a rebuild resumes later. A start or rebuild also retries for 10 s in total. A file with a bad sector moves to
`unreadable/`, and is ingested once it is readable.

**Also checked.** Retries alone would only move the limit, and refusing to finish the rebuild would block a device with a real bad sector
for ever. Orphan files were removed in the same way, and are now kept too. This fix failed on a real disk: see
[bug-read-outage-deletes-writes.md](read-outage-deletes-writes.md).

**Cost.** A start or rebuild with a real bad sector takes 10 s longer. Its file stays on the disk, outside retention and erasure.

**Tests.** `TestRebuildResumesAfterAReadOutage`, `TestStartRetriesFailedReads`, `TestSalvageKeepsAnUnreadableFileUntilItIsReadable`,
`cases/damage/transient_read_errors_delete_log.py`.
