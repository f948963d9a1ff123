# One purge turned off the comparison that finds hidden forks

**Found by** the simulator, in seed 324535 of 3ffd04e: no node had an acknowledged write.

**Trace.** The lost version was in block 7 of a clone. At 16.2 s a tablet with that branch in a hole merged the listing of a relay that counted 15 blocks of the other branch.
It dropped four versions, and the three other holders then took its state. The author of the shorter branch found the fork at 21.8 s, when no node stored block 7.

**Cause.** The listing had evidence: live versions that the tablet counted, and of whose keys it had nothing later. A purge can explain that, so [the comparison](write-lost-under-hidden-fork.md) was off for good
on a node that had merged any purge. Here the relay had every purge of the tablet, so none of them can have superseded a version that the relay still had.

**Fix.** Only a purge that the holder of the version lacks explains its absence. The overlap and the check of the sender's versions now run if the target has all local purges, and the samples if the receiver has all of the target's.

That needed a narrower name for a node's purges. It was all heads at the last purge or listing, which include the node's own branch of the fork. It is now the last purge of each writer.
Over 32 writers, with a forked or format 1 block, and after a whole merge, it is the heads as before, so it stays bounded. The encodings and the meaning are unchanged: a history that includes every merged purge.

Three guards prevent a false fork. Both states must be exact. A sample must still be live when its answer arrives. And a download must have had one target, since the chunks of an earlier one can keep a purged version.

**Cost.** A fleet that purges now pays for the samples and the overlap like any other, when the purges are shared.

**What remained.** The fork stayed hidden if the node with the longer branch had a purge that the other lacked. That has [its own entry](unshared-purge-hides-fork.md).

**Tests.** `TestSharedPurgeHidesNoFork` fails in all four cases without the fix. `TestPurgeDuringADownloadMarksNoFork` fails without either of the last two guards.
The seed passes: the tablet marks the fork before that merge.
