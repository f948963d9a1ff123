# A node never received a head that its peer's walk skipped

**Found by** an earlier fix whose commit was lost, and reproduced from its subject.

**Symptom.** After a clone, a tablet lacked two writes for good, and each fetch from its relay was empty.

**Cause.** The relay had taken over a head that is an ancestor of a block which the tablet had merged by a count. The walk marked it as stored, and a verification needs merged heads.

**Fix.** A request lists the peer's heads as missing if a complete catch-up at the same digest has left them unstored.

**Other places.** 1,000 random histories of two nodes did not reach it, since it takes a third to make that head.

**Cost.** None.

**Tests.** `TestHeadThatAWalkSkipsIsRequestedAsMissing`.
