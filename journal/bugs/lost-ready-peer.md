# Restored nodes waited for a ready peer that no longer existed

**Found by.** A model tester of the operator's tools.

**Symptom.** A wiped tablet and its restored relay waited for each other. Two restored relays stayed `recovering` after the revocation of the third, and did not name it.

**Cause.** Once a node had seen any ready peer, the targets of recovering peers never sufficed again.

**Fix.** The node keeps the names of its ready peers, and drops one that is revoked or returns in another state. The status names a required peer that has left during its transfer.

**Cost.** None.

**Tests.** `TestReadyPeerThatIsRevokedOrRestoredIsNoLongerRequired`, `cases/readiness/restored_relay_and_wiped_tablet_deadlock.py`, `cases/credentials/revocation_does_not_end_recovery.py`.
