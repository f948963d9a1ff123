# `?after=` timed out for a write that the node had merged

**Found by** a model reviewer of [the fix for clones](after-accepts-position-of-clone.md), which had caused it.

**Symptom.** After a snapshot or a prune, a read with the position of another device's write returned 504 offline, unless its key was that of the write. A scan always did.

**Cause.** The wait needs the block's hash, and looked for it only in the key of the request.

**Fix.** It then searches all keys, 8,192 at a time, for a live version with that dot and hash. It also compares the first 65,536 names, which limits a false match after a clone to a probability of 2^-16.
A live version of another block with that dot ends the search. Waits for one block share the search and its result, and a later one continues it. The peers are asked meanwhile, at the next tick instead of within a second.

**Found again** by the mixed load, with 10 timeouts in 1,580 waits on pruning tablets. All had a timeout of 0 or 30 ms, and needed a peer. The probe waited up to 200 ms for a periodic check.
The answer then named the relay's newest heads, which are in flight under constant writes, so it counted only at the next probe, 500 ms later.
A tablet now probes at once. The relay names the heads of its last push, and the tablet checks them again at each later pack. That takes one round trip, or one push more.

**Rejected.** Accepting the count unless the node has evidence of a fork: a clone that has not uploaded leaves none. Short names: one key can have hundreds, of 16 bits each.
A key or its hash in the position: release 2bb644c refuses any other form. A check per block in the layers: 4 bytes for each add about a tenth to a catch-up.

**Still open.** Without a peer, a write that only a short name or a floor describes. Its store has the same bytes if a clone wrote another block with that dot.
So a timeout below a round trip fails for such a write too.

**Cost.** One pass over the index entries for each such position, on one core, unless a peer answers first. The result does not survive a restart.

**Tests.** `TestPrunedPositionNeedsNoPeer`, `TestWaitsWorkOfflineAfterASnapshot`, `TestPrunedBlockIsIdentifiedInOneRoundTrip`. `TestKnownFaultPositionOfAForgottenVersionNeedsAPeer` is expected to fail.
