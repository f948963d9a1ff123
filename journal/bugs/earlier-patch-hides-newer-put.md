# An earlier patch hid a newer put from an abandoned patch

**Found by** a model tester of [the search for newer puts](abandoned-patch-overwrites-copied-document.md).

**Symptom.** A patch was abandoned behind a stalled disk. 1.4 s later its client put the value, with its stamps, on another relay. A patch of another member began there before that put, and committed after it.
The abandoned patch then replaced a member of the put. All clocks were correct.

**Cause.** The search ended at a version whose block was dated within the grace period. Such a version can supersede a newer put, after a delayed commit or with a slow clock.

**Fix.** Such a version does not count as a newer put itself, but the search continues with the versions that it supersedes. It still ends at those that were visible when the request began.

**Cost.** In the first attempt, each queued patch read the versions of its predecessors: 2,000 concurrent patches of one key took 36 s instead of 7.4 s.
A search now stops where the previous one in the key's queue began, if that found no put and its guard protects at least the same versions. They then took 5.8 s. Each figure is one run on a busy machine.

**Tests.** `TestDelayedRemotePatchFindsAPutBehindAnEarlierPatch`, `cases/documents/earlier_patch_hides_newer_put.py`. `TestRaceGuardCoversNoEarlierGuard` checks the comparison of guards. None has a slow clock, which gives the same blocks.
