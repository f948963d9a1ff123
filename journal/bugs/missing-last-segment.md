# A missing last segment lost writes without a report

**Found by.** A model tester of the storage core.

**Symptom.** A tablet without its last segment had 0 of 820 offline writes, and reported `current`.

**Cause.** Every trace of the writes was in that file. `OUTBOX` was written only at a checkpoint, and read only by a rebuild.

**Fix.** `OUTBOX` is written with each watermark and at a stop, and every start takes the unconfirmed writes from it that the log lacks.
They return from a peer, or are reported as lost.

**Also checked.** The watermark alone cannot tell local blocks from those of peers. If a crash and the loss of the file coincided, the writes
of the last 2 s were not counted, until [a later fix](kill-hides-lost-last-writes.md).

**Cost.** Two more fsyncs per 2 s while a device writes.

**Tests.** `TestMissingLastSegmentIsReported`, `cases/damage/lost_last_segment_is_not_reported.py`.
