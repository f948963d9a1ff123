# A relay whose disk failed its writes blocked every recovery

**Found by** a model tester of disk faults, on real processes.

**Symptom.** One of two relays returned EIO for every write. A wiped tablet with every block of the fleet stayed `joining`, and its health blamed the link of a healthy tablet.

**Cause.** A relay's upload cutoff ends only when that relay has merged the uploads, and this one could not commit.

**Fix.** A relay with a storage error answers every repeated request, and names the heads of its pending uploads. A device that has merged those, from any peer, ends the cutoff itself.
Until then its health names the relay's storage error. Earlier releases ignore both new fields, and keep waiting.

| Rejected, without an implementation | Reason |
|---|---|
| Treat a lasting error like a full disk, which ends the cutoff | The device would serve without writes that a connected tablet holds. |
| Add the uploads' heads to the relay's own | If that tablet left for good, the target would be unreachable without a timeout. |
| Report the uploads as interrupted | That starts a round of requests to every relay each second, and ends the wait after four rounds if an earlier release forwards the answer. |

The relay named no heads if a tablet had announced four or more, or forwarded uploads, which was [a bug](failing-disk-blocks-recovery-with-many-heads.md).

**Cost.** Two optional fields in `Heads`, and one in the status. A failing relay sends its heads once for each repeated request.

**Tests.** `TestReplacedDiskPassesAFailingRelayOnlyWithItsUploads`, `cases/readiness/failing_relay_blocks_wiped_tablet.py`, `TestFailingRelayDoesNotBlockARecoveryWithManyHeads`.
