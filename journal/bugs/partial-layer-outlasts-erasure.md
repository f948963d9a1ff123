# A deleted value outlasted its erasure in a partly received layer

**Found by** a model tester of the operator's tools, with real processes.

**Symptom.** A tablet lost its relay during a download of layers, and got the blocks and a delete from a neighbour. The value stayed in `layers/` while the tablet was offline, without `erasure_overdue`.

**Cause.** The files of an inactive plan went only once the tablet was current, which needs a peer. An erasure ignored them.

**Fix.** Each erasure marks the plan as expired, and its files go as soon as it is inactive. The mark is only in memory, since a start leads to another erasure.

**Cost.** With `--retention-age`, an outage can discard a download of layers, up to eight times in each age.

**Tests.** `partial_layer_outlasts_erasure`, `TestExpiredPlanIsAbandonedOnceItIsInactive`.
