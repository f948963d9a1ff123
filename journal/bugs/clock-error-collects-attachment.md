# A corrected clock ended the retention of deleted attachments

**Found by** a model tester of the clients.

**Symptom.** A relay booted with its clock 60 days behind. A second after the correction it removed every recently deleted attachment, and a revert restored only references.

**Cause.** A mark had only a wall-clock time, and one that lay in the future was reset to the wrong clock.

**Fix.** A mark also has the time for which the node has run with it, from the monotonic clock. That decides, and is what relays tell each other. It is saved hourly and at a stop.
`--retention-age` is a deadline that also passes while a node is stopped, so with it the wall clock can end the retention too, at that age and no sooner.

**Other places.** The 3 days after which a relay warns of an absent file stay on the wall clock, since an error there only moves a warning.

**Cost.** A relay that runs a third of the time keeps deleted content for 90 days. `UNREFERENCED` has a header and one more number per file; the marks of an earlier release start at 0 days.

**Tests.** `corrected_clock_collects_deleted_attachment`, `TestOnlyARetentionAgeFollowsTheWallClock`, `TestMarksWithoutRunningTimesKeepTheirDates`.
