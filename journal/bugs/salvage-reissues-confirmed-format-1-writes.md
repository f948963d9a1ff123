# A salvage reissued confirmed writes of the first release

**Found by** a model tester, with `salvage_reissues_confirmed_format_1_writes`.

**Symptom.** A damaged tablet recovered through a neighbour that had joined by snapshot. It reissued 20 confirmed format 1 writes, and every node showed 15 conflicts.

**Cause.** The blocks were behind the legacy horizons of both tablets, so neither could recognise them. The relay behind the neighbour was not asked.

**Fix.** If a tablet witness answers that a hole may hide an orphan, the node sends it an `on-relay` query, which it forwards. An own format 1 orphan that either has is not reissued, even if other orphans are.

**Rejected.** The old confirmation is a position in the discarded log, and the relay may have lost the blocks since. Trusting it could drop their only copy.

**Cost.** One more query per batch of up to 512 such orphans in each pass.

**Open.** If no relay in reach recognises the blocks either, those after [the last live one](format-1-writes-are-reissued-without-their-relay.md) are still reissued, which keeps the data.

**Tests.** `TestSalvagedTabletDoesNotReissueFormat1WritesThatARelayHas`, and the case.
