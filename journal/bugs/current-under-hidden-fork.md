# A relay was `current` while it awaited a block of a peer

**Found by** the simulator, in seed 192812 of 10de175.

**Cause.** The relay had pruned a clone's branch, so its count covered the head that the original tablet announced. The announcement then counted as merged,
although that tablet had reported a block of its hole that the relay lacked and was still probing for. `updateLag` heeded such reports only if the announcement listed a sample of the heads.

**Fix.** No announcement of a peer counts as merged while a block that it has reported is certainly absent, unless the digests are equal.

**Wrong guess.** The run has format 1 blocks, which played no part.

**Cost.** A node can report `catching_up` up to 5 s sooner when a peer reports a hole before it announces it.

**Tests.** `TestNodeIsBehindWhileItLacksABlockOfAPeersHole`. The seed passes on 10de175 with this change.
