# A restored fleet of more than 32 tablets stayed recovering

**Found by.** A model tester of the operator's tools.

**Symptom.** After a whole fleet was restored from the backup of a lagging relay, up to 13 of 35 nodes never became ready.

**Cause.** The backup's marks exceeded its log. Only the targets of all tablets prove that those blocks are gone, and an answer named at most 32 tablets. Revoked ones counted toward that limit too.

**Fix.** A device that is below its mark fetches the names in pages, and polls them 32 at a time.

**Rejected.** Capping the marks in a backup at its length. A wiped tablet would then read backwards while the tablets with the later blocks were still offline.

**Cost.** One new message, which earlier releases never receive. If every device of a fleet is below its mark, the number of answers is the square of its size. That was not measured above 35 nodes.

**Tests.** `TestDeviceBelowItsMarkPollsEveryTabletOfALargeFleet`, `cases/readiness/restored_fleet_stays_recovering.py`.
