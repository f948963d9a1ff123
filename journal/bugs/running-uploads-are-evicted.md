# A relay evicts the partial files of running uploads

**Found by** a model tester of the transfer protocol, with `cases/transfers/parallel_large_uploads_restart.py`.

**How it showed.** A hundred tablets each uploaded 4 MB on lossless links. That took 78 s instead of 37, 151 connections, and 1.32 times the bytes.

**Cause.** Two earlier fixes met. A receiver without a memory reservation keeps its block only in the partial file, and the limit of 256 MiB evicted the smallest file, whether or not it was in use.

**Fix.** The byte limit evicts only abandoned files: those that are idle for ten minutes, or are not the newest of their sender. After a restart the ten minutes begin at the first save.
The case now takes 37 s, 100 connections and 1.00 times the bytes. An entry also stays listed while it is written, so a second connection with the same block no longer finds it missing.

**Rejected.** Pinning the files of open connections. A cut of all of them, or a restart, would lose the same work.

**Cost.** The directory can exceed 256 MiB by one block per sender, in at most 1,024 files. Those bytes are about to enter the log anyway.

**Tests.** `TestUploadsAboveTheByteLimitResumeAfterARestart`. `TestTwoSendersExtendOnePrefixConcurrently` covers the new locking, and also passed in its one run without the fix.
