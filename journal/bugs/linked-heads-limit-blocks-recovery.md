# A few writes in a busy fleet exceed the limit of linked heads

**Found by** a model tester that read [the fix for a neighbour with an uplink](neighbour-with-uplink-blocks-recovery.md). It was reproduced in a Go test, not on real processes.

**Symptom.** A wiped tablet waits for the offline writes of a departed neighbour that has since made 3 writes on 22 received heads each. After 2 such writes it does not.

**Cause.** The store keeps the last 64 heads that local writes have linked. Above that, the neighbour cannot name its history without its unsent writes, and names all of it.

**Not fixed.** The wait is safe, and ends when the writes arrive.

| Rejected, without an implementation | Reason |
|---|---|
| A higher limit | An answer has at most 256 shared heads, so the stall would only need four times the writes. |
| Name only the last 64 | An earlier head may be the only copy of a block that the wiped device had shown. |
| Drop the heads that later ones cover | That needs a walk of the DAG, on disk, in a commit or an answer. |

**Test.** `TestKnownFaultOfflineWritesAreAwaitedAboveTheLimitOfLinkedHeads`, an expected failure.
