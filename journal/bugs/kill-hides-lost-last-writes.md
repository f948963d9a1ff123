# A kill and damage to the end of the log lost writes without a report

**Found by** the model that fixed [the missing last segment](missing-last-segment.md), as a limit of that fix.

**Symptom.** A tablet was killed just after a write, and both copies of that record were zeroed. It had `lost_blocks` 0 afterwards.

**Cause.** Two invalid copies of a last record look like a torn write, and a missing segment leaves no trace. `OUTBOX` could be 2 s old.

**Fix.** After the log's fsync, and before the acknowledgement, each group of writes overwrites the one sector of `LASTWRITE` with its outbox entry, and syncs it.
A start that finds an unconfirmed block there or in `OUTBOX`, and not in the log, counts as a salvage. The node is `recovering`, and gets the writes from a peer or reports them.
If that sector cannot be written, a new file replaces it. If that fails too, the write returns `ErrStorage`, although it is saved.

| Option | Result |
|---|---|
| Sync the file together with the log | Rejected: a power loss could save the file alone, and a torn write would be reported as lost. |
| A seal in the segment | Rejected: it costs the same fsync, and is lost with the segment. |
| Rewrite `OUTBOX` for each write | Rejected: a rename needs two further fsyncs. |

**A wrong guess.** The first version kept the entry until the next write. After a reissue, 16 later writers and a rebuild, it reported the reissued blocks as lost again, which
`TestKeptFileIsNotReissuedAgainAfterItsWriterIsEvicted` showed. A start now clears the file once `OUTBOX` is saved.

**Limit.** Damage that destroys `LASTWRITE` too, within those 2 s, leaves the bytes of a disk on which the write never happened.

**Cost.** A second fsync per group of writes. These are three alternating runs of `BenchmarkCalls/1k-orders`, at a load average of about 100 on 32 cores.

| Time per call | Before | After |
|---|---|---|
| `Put` | 839, 653, 813 µs | 1,267 µs, 178 ms, 1,183 µs |
| `Put`, 64 writers | 44, 55, 57 µs | 58, 98, 60 µs |
| A batch | 13.9, 12.0, 25.0 ms | 12.5, 16.9, 13.8 ms |

The run with 178 ms made only 12 calls, and its cause was not traced. Three later pairs of `Put` took 617, 520 and 467 µs before, and 796, 728 and 893 µs after.

**Tests.** `TestLossOfTheLastWritesAfterAKillIsReported`, `TestWriteFailsOnlyIfNoLastWriteFileCanBeSaved`, `cases/damage/kill_hides_lost_last_writes.py`.
