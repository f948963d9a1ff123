# A replaced disk read backwards during an upload

**Found by.** A model tester of fleets.

**Symptom.** A wiped relay or tablet was ready with a fraction of the blocks that it had shown, while the tablet that held them was connected to a relay and uploading.

**Cause.** A relay's target was its merged heads. The mark on the relays was older than those blocks, so the count did not guard them either.

**Fix.** An answer says whether the device still lacks blocks that its tablets had announced at the first request, and the barrier waits for an answer that has them.
The origin repeats the cutoff of the first answer, so the device keeps no state for it. An upload survives a reconnect within 15 s.

| Rejected | Reason |
|---|---|
| Add the announced heads to the target | A tablet that leaves for good would block the device for good. |
| Let tablets pass their marks of other devices to relays | A mark is a count, which other writes make up. One faulty tablet could also keep any device recovering. |

**A mistake.** The first version waited for good for a neighbouring tablet that had answered with a cutoff and then left. That cutoff now ends 15 s after it leaves (`TestUploadsToATabletThatHasLeftAreNotAwaited`).

**Limits.** A device that no relay has heard of still counts as new. A relay with a full disk, or of an earlier release, does not wait for its tablets.

**Cost.** A replaced disk waits for the slowest upload that is in progress in the fleet, and up to 15 s for a tablet that has just left with unsent writes. One optional field in two messages.
In `audit-random-disks`, one run each on 4 cores of a shared machine, a replaced disk was ready after 6.8 s at the median and 45 s at most, against 2.8 s and 20 s with commit 10de175.

**Tests.** `TestReplacedDiskWaitsForAnUploadToARelay`, `TestUploadDelaysNoNewDeviceAndEndsWithItsTablet`, `cases/readiness/replaced_relay_ignores_uploading_tablet.py`, `cases/readiness/wiped_tablet_ignores_uploading_neighbour.py`.
