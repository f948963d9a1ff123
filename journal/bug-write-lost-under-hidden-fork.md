# Open: a write is lost under a fork that no node can see

**Found by** the simulator, in seed 171701 of 2861682. [The first analysis](exact-merges.md#a-lost-write-that-is-not-fixed) has the trace and four options.

**Cause.** Two nodes have each pruned one branch of a cloned writer, and merge their states. The sender counts the dot of a version, lacks that version, and has a later one of its key.

**Why the merge cannot decide.** Without a fork, a sender that has superseded the version sends the same dots, counts and keys. Only the hashes differ, and the receiver has none to compare them with.
Keeping such a version would therefore add a false conflict to most merges between pruned nodes, in fleets without any clone.

**What was done.** [Three paths](bug-state-merge-without-proof.md) on which the evidence existed are closed. One of them lost a branch in the adoption after the fork was found.

**Not built.** Only a copy of every version that a state merge drops can repair the rest. Such copies have no end, since a fork can be found at any later time. They would contradict the erasure by age,
and would all return as conflicts. A delay before the author prunes only moves the limit.

**Test.** `TestKnownFaultWriteIsLostUnderAHiddenFork` is expected to fail.
