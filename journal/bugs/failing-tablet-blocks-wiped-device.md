# A tablet whose disk failed its writes blocked every recovery

**Found by** a model tester of the [fix for failing relays](failing-relay-blocks-wiped-tablet.md), on real processes.

**Symptom.** One tablet returned EIO for every write, and its neighbour made a write, which the relay saved.
An unrelated wiped tablet or relay with every block stayed `joining`, and its health blamed the healthy neighbour.

**Cause.** The failing tablet never merged its neighbour's announcement, so each of its answers to a probe had an upload cutoff. The open probe kept the healthy relay's cutoff open.
Only relays named the heads of uploads that they could not commit, and only the recovering device read them.

**Fix.** Any node with a storage error names those heads. A node that has merged them closes its probe, so its own heads cover those uploads when its cutoff ends.
A repeated answer with an unchanged cutoff does not count as the end of an untracked upload.

| Rejected, without an implementation | Reason |
|---|---|
| Treat the tablet like one with a full disk, which reports no uploads | Its neighbour may hold the only copy of what the wiped device had shown. |
| Let the relay skip an uploader that is connected to the relay too | An answer names only the oldest uploader, so the others would be skipped with it. |

**Limits.** The tablet named no heads if a neighbour had announced four or more, which was [a bug](failing-disk-blocks-recovery-with-many-heads.md).
While a device waits, its health names the tablet next to the relay, which may be a healthy one. A tablet whose disk hangs without an error was not tested, nor was a damaged index, which counts as a storage error.

**Cost.** A failing tablet sends its heads once for each repeated probe. Earlier releases ignore the named heads, and keep waiting.

**Tests.** `TestReplacedDiskPassesAFailingTabletOnlyWithItsUploads`, `cases/readiness/failing_tablet_blocks_wiped_device.py`, `TestFailingTabletDoesNotBlockARecoveryWithManyHeads`.
