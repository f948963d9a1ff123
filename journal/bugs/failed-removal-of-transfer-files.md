# A transfer file whose removal failed outlasted its erasure

**Found by** a model that read the code for [the same fault in the index](failed-unlink-prevents-erasure.md).

**Symptom.** After one failed unlink, a partly received block stayed past the retention age until a restart, without `erasure_overdue`.

**Cause.** The owners of partial blocks, segments, snapshot downloads and snapshot caches each forgot a file after one attempt.

**Fix.** Their common file system, `fileutil.RemovalFS`, records each failed removal until it succeeds or the path is written again. Every step of the eraser repeats them,
and one that fails for ten minutes sets `erasure_overdue`.

**Cost.** One mutex acquisition per created or removed file. A node without a retention age still removes such a file only at its next start.

**Tests.** `TestFailedRemovalOfATransferFileIsReportedAndRetried`, `TestRetriedRemovalKeepsARewrittenFile`.
