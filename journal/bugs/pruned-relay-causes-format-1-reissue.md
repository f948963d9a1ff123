# A recovery through a pruned relay reissued confirmed writes of the first release

**Found by** a model tester of the outbox, with `pruned_relay_causes_format_1_reissue`.

**Symptom.** A damaged tablet recovered through a pruned relay. 15 overwritten or deleted values returned as conflicts, although that relay was connected to one with all history.

**Cause.** A relay's answer was final, although its legacy horizon can hide a format 1 block as a tablet's does.

**Fix.** A relay witness also gets the `on-relay` query. A relay asks its connected relays about the format 1 blocks of that query that it cannot recognise, which also covers a tablet witness behind it.
Only a relay that has merged the block prevents the reissue. A refusal or a disconnection does not.

**Rejected.** Asking each of the tablet's own sessions does not help a tablet with one link. Forwarding beyond one relay would multiply the queries at each hop.

**Cost.** One query per connected relay and batch of such blocks. The answer waits for the slowest of them, or for the end of its session. Neither has been measured.
No message has changed. A relay of an earlier release answers for itself only.

**Open.** By the code, the blocks are still reissued if the relay that has them is disconnected at that moment, or is two relays away. That keeps the data.

**Tests.** `TestPrunedRelayAsksOtherRelaysAboutFormat1Orphans`, and the case.
