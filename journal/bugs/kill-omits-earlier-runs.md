# A kill at the first sign of a wipe omitted the writes of earlier runs

**Found by** a model tester of [the previous fix](kill-forgets-withdrawal.md), on real processes.

**Symptom.** A tablet was killed as soon as it had learned of its relay's restore. Offline after the restart, it showed 3 or 6 of up to 36 unreplicated writes.

**Cause.** A device asks only for the count of its newest confirmed writer, and for the one before once that is withdrawn. So each run took a round trip, and a kill or a disconnect ended the series.

**Fix.** If the holder has no block of the newest confirmed writer, the device presumes a count of 0 for that peer's earlier confirmations, and saves them in the same write of `REFUTED`.
It stops at a writer that another peer holds. Those writers are then unconfirmed, so the device asks for them, and the real counts confirm what the peer has kept.

**Wrong guess.** The first version also presumed the loss of the genesis block, and two existing tests counted 21 blocks instead of 20.

**Rejected,** by reasoning. Asking for all writers on each connection: a request holds 16 and the outbox 17, and every connection would pay for it.

**Cost.** After a peer's restore from a recent backup, the writes that it has kept count as unreplicated for a round trip or two, or until the next connection if that one ends first. They can get their second copies meanwhile.

**Tests.** `TestFirstCountOfAWipedPeerWithdrawsTheWritesOfAllRuns`, and the case `kill_omits_withdrawn_writes_of_earlier_runs`.
