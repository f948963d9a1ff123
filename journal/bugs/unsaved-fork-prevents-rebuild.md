# A fork report kept a damaged index from being rebuilt

**Found by** the simulator, in seed 311328 of a76866c: a tablet reconnected without end, and 124 of its writes never reached a peer.

**Cause.** A pruned node rebuilds its index only once a peer has answered that it has the pruned blocks. Each peer first sent its forks.
Saving them read the damaged table, and that error ended the session before the answer.

**Fix.** Such a fork stays unsaved, as on a full disk. The session goes on, and takes no block or state until the fork is saved.

**Cost.** None.

**Tests.** `TestUnsavedForkDoesNotEndTheSessionBeforeTheAnswerAboutHoles`. The seed passes on a76866c with this change.
