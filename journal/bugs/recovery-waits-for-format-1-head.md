# A recovery waited for a head of format 1 until the next write

**Found by** the simulator, in seed 700875 of 4028846b.

**Symptom.** A restored tablet had the fleet's state, and stayed `recovering`. Nobody wrote any more.

**Cause.** A late upgrade had left a head of format 1 on the relay. The tablet's hole drops such a block and cannot look it up, so its target was ambiguous and it waited for later heads.
Only a node with a hole joined such a head, and none of those had it.

**Fix.** A node also joins its heads of format 1 when a recovering device names them as ambiguous. The tablet then takes the state below the join block.

**Other places.** A ready node with a hole keeps other heads than its peers until the next write, with an equal state. A relay of 2bb644c does not join.

**Cost.** One join block from each device that is asked. The protocol is the same.

**Tests.** `TestAmbiguousFormat1HeadIsJoinedForARecovery`. The seed passes on 4028846b with this change and the earlier fixes, and fails without this change.
