# A start read the unsynced end of the log sector by sector

**Found by** the simulator, in seed 310512 of a76866c: a start read the log 255 times, against a limit of 230.

**Cause.** A start rewrites the records whose fsync no later record confirms. It read them 4 KiB at a time, so that it could skip a bad sector. That was 239 of the reads.

**Fix.** It reads 256 KiB at a time, and repeats only a failed read sector by sector. The writes are unchanged.

**Cost.** One more failing read near a bad sector.

**Tests.** `TestStartRewritesALargeRecordWithFewReads`. The seed passes on a76866c with this change.
