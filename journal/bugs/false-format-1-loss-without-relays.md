# A fleet without relays could report a delivered format 1 write as lost

**Found by** a model tester, by reading [the previous fix](format-1-loss-is-unreported-behind-tablet.md). It was reproduced in a unit test only.

**Symptom.** The inquiry for a destroyed write ended with "no peer has it", although the upstream had the block. A device that had regained that write inside a snapshot would report `lost_writes`.

**Cause.** The device asked its upstream whether a relay has the block. Without a relay the upstream refuses that query, and the refusal counted as its answer.

**Fix.** An upstream that reaches no relay is asked for its own blocks, like any other tablet. That has no cost.

**Test.** `TestLegacyWriteInquiryWithoutRelaysAsksTheUpstreamItself`.
