# The fleet view froze after two tablets had shared a name

**Found by** a model tester of the fix for [older observations](fleet-view-takes-older-observation.md), which had caused it.

**Symptom.** After one of the two was switched off, every relay kept its last report, and ignored the remaining tablet until that restarted.

**Cause.** The tablet that detects the shared name stays ready at the lower epoch, so each of its observations looked like one of an earlier run.

**Fix.** An earlier run has ended, and sends nothing more. A run that is still in contact 30 s after another has outranked it is reported without its epoch, so its position orders only its own observations.

**Rejected.** Ordering only within a run: a paused relay could again hide the writes that a tablet made after a restart. Raising the tablet's epoch: two running devices would raise theirs without end.

**Cost.** The view is outdated for 30 s and one keepalive interval.

**Tests.** `TestRunThatOutlivesHigherEpochIsReported`, `cases/credentials/fleet_view_freezes_after_shared_name.py`.
