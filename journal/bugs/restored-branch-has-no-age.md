# A node was `current` for 5 s after its peer had restored a branch

**Found by** the simulator, in seed 329155 of 3ffd04e.

**Cause.** A peer announced a clone's branch at 6.9 s, which the tablet took for merged by the count of the other branch. The peer dropped that head in a state merge at 16.4 s, and both then learnt of the fork.
A new fork gives the peer's latest announcement the age of the connection, but that one no longer had the head. When the peer restored it at 19.0 s, it counted as a new write in flight.

**Fix.** A restoration changes the peer's lineage. On a node that knows a fork, each such change now gives the announcement the age of the connection too.

**Cost.** After a fork, a node is `catching_up` instead of `current` while it lacks a head of an announcement with a new lineage, even if that write is recent.

**Not covered.** A peer that regains the branch as blocks keeps its lineage. No run has shown that.

**Test.** `TestRestoredBranchHasTheAgeOfItsFirstAnnouncement`. The seed passes.
