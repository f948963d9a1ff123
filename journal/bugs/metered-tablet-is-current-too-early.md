# A metered tablet's wait ends before its next batch

**Found by** a model tester who used the product as an operator.

**Symptom.** In `metered`, `WaitUntilCurrent` returned without a write that the relay had had for a second.

**Cause.** A relay announces its blocks to a metered tablet only with each batch, so the tablet knew of no lag.

**Fix.** The relay announces before it answers such a tablet's query for merged blocks. The wait then sets its target again.

**Rejected.** A fixed delay on the tablet would slow each wait, and prove nothing on a congested relay.

**Other places.** In `full`, a push is at most 300 ms late, which is the time in flight.

**Cost.** One more announcement, and a wait of up to 5 s for the batch. A relay of 2bb644c does not send it.

**Tests.** `TestWaitUntilCurrentCoversTheNextMeteredBatch`.
