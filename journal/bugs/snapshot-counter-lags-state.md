# A ready node reported no installed snapshot

**Found by** `TestRetentionAgeErasesValuesOnIdleNodes`, once, under the race detector on a busy machine. Six further runs passed.

**Cause,** from the code. The installation published its view, on which a tick makes the node ready, and incremented the counter afterwards.

**Fix.** The counter is read from the view. It costs nothing. No test forces that interleaving.
