# The wait for a relay's count starved uploads on short connections

**Found by** a model tester of [that wait](withdrawal-waits-behind-upload.md).

**Symptom.** A tablet's connections to a wiped relay of 10de175 were cut every 4 s. In 60 s, 15 connections uploaded none of its 2 writes.

**Cause.** That release sends no count of 0, and each connection started the timeout of 5 s anew.

**Fix.** The wait is summed over the relay's connections, until its count of that writer arrives.

**Rejected.** A saved start time would count the time offline. One cut before a count would then disable the wait of a much later connection, after a wipe.

**Cost.** One entry in memory per awaited relay. After connections of 5 s in total without the count, a withdrawal may be announced behind the upload.

**Tests.** `TestWaitForTheHolderCountEndsOverShortConnections`, `cases/holder_count_wait_starves_upload.py`.
