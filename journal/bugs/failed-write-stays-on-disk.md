# A failed write stayed on the disk, and could appear later

**Found by** the model that fixed [the revival by a rebuild](rebuild-revives-failed-writes.md), as a limit of that fix.

**Symptom.** A write returned `ErrStorage` and was absent. A rebuild without the next segment applied it. So did a start after a kill, if only the write of its second copy had failed.

**Cause.** The records stayed valid. Only the header of the next segment excluded them, and a checkpoint or damage can remove that segment.

**Fix.** The recovery from a failed fsync lowers the seal, and then zeroes the discarded records and their copies. Maintenance retries that until it succeeds.
A record whose copy cannot be written has its prefix zeroed at once.

**Rejected.** Refusing all writes until the erasure succeeds, since one bad sector in the old segment would then stop the node. Erasing excluded tails at each start, since a salvage may still need one that it has cut off.

**No fix is possible** if the process ends before the disk has accepted the erasure. The disk then has the same bytes as after a successful fsync, when a reader or a peer may have seen the write,
so the next start must show it. A later rebuild can still show it if the disk accepted the next header but never the erasure, and that header is gone. `ErrStorage` is documented as an unknown outcome.

**Cost.** One more read of the segment and two fsyncs after a failed fsync.

**Tests.** `TestFailedWriteStaysAbsentWithoutTheNextSegment`, `TestWriteWhoseCopyFailedStaysAbsentAfterAKill`, `TestKnownFaultFailedWriteAppearsIfTheDiskRefusesItsErasure`.
