# A rebuilt tablet waited for a wiped writer whose write it had itself

**Found by** an intermittent case of CI.

**Symptom.** A tablet retired its index before its relay had taken the only copy of a write. It stayed `recovering` and waited for the wiped author, and the relay never got the write.

**Cause.** The carry began only after the wait for the holders, and that wait ended only with the shown heads, whose blocks existed nowhere.

**Fix.** Once every relay has answered and only silent tablets are awaited for 5 s, the node tries to prove that a carry loses nothing. The index must have all its tables, entries and names. Each unreadable value must be in the log, or live or superseded in the successor. The unmerged blocks of the log must lead from the shown heads to blocks that the successor has or the index counts. The node then carries, saves its new heads as the shown ones, and only then removes the retired files.

**Other places.** A delay of the rebuild until the relay has the state was tried first, and fails on a slow link or if the damage prevents the upload. A carry without the proof was rejected: it would publish writes without their ancestors while a holder may still return. So the wait remains if the proof fails, on a relay, and if the tablet has crashed and its store does not open, since its shown heads are then unknown. The first proof accepted only the heads of holes as ancestors, and failed for a late branch.

**Cost.** One more read of the retired index, repeated after 15 s to 1 hour while it fails. Carriers are written for blocks that an absent holder may deliver later.

**Tests.** `TestProofOfACompleteRetiredStore`, `TestShownHeadsAreStrandedOnlyOnceEveryRelayHasAnswered`, `cases/damage/rebuild_strands_write_that_relay_lacks.py`.
