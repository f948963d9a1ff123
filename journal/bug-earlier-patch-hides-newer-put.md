# An earlier patch hid a newer put from an abandoned patch

**Found by** a model tester of [the search for newer puts](bug-abandoned-patch-overwrites-copied-document.md).

**Symptom.** A patch was abandoned behind a stalled disk. 1.4 s later its client put the value, with its stamps, on another relay. A patch of another member began there before that put, and committed after it.
The abandoned patch then replaced a member of the put. All clocks were correct.

**Cause.** The search ended at a version whose block was dated within the grace period. Such a version can supersede a newer put, after a delayed commit or with a slow clock.

**Fix.** Such a version does not count as a newer put itself, but the search continues with the versions that it supersedes. It still ends at those that were visible when the request began.

**Cost.** A delayed patch reads one more block for each such version. Not measured.

**Tests.** `TestDelayedRemotePatchFindsAPutBehindAnEarlierPatch`, `cases/earlier_patch_hides_newer_put.py`. Neither has a slow clock, which gives the same blocks.
