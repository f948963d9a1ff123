# A peer whose state kept failing starved the other uploads of state

**Found by** a model tester who read the time slices of a relay's download.

**Symptom.** A relay suspended one tablet's state for that of another, which then failed at each attempt, for example because a revoked relay had signed its last purge. The first download never continued.

**Cause.** After a failure the relay waits for a backoff, and then asks the first peer in its order. A peer without a suspended download comes first, and the order knew nothing of failures.
Once the backoff exceeded the time of a reconnection, the failing peer was always there to be chosen.

**Fix.** The download client lists the peers whose state has failed, until it has installed theirs. They come after all others, the oldest failure first, and end another peer's slice only after 20 s.
Keys from a peer that has not failed reset the backoff, so that a failed attempt between its slices costs it under a second instead of 15.

**Other places.** A tablet uses the same order, in which a relay whose state kept failing came before every tablet. Refusals already had a backoff for each peer.

**Cost.** After a transient failure a peer waits for a slice of 20 s instead of 10.

**Tests.** `TestFailingStateDoesNotStarveASuspendedDownload`. Its first version failed the save of the progress, and passed without the fix: a small download completes in memory after a few attempts.
