# An offline batch makes a small download take minutes

**Found by** a model tester of sync, with `cases/snapshots/offline_batch_stalls_edit_download.py`.

**How it showed.** A tablet had updated 10,000 orders offline in large batches. The relay's edits of the same orders, 70 kB in all, then took 90 s of its CPU time.

**Cause.** For each edit whose base the tablet had superseded, `searchBase` decoded every pack on the way to that base, each of up to 4 MB.

**Fix.** The searches of a connection have an allowance of 512 KiB per base, and may exceed it by 32 MiB. Beyond that a base counts as missing, and the tablet asks for the value.

**Rejected.** Searching all unknown bases of a batch together. In a catch-up most of those are values of the batch itself, so one conflict would start thousands of futile searches.

**Cost.** Such a tablet receives whole values instead of edits.

**Test.** `TestSearchesForSupersededBasesReadLimitedBytes`. A first test with two replicas never reached a costly search, probably because the value cache had the bases.
