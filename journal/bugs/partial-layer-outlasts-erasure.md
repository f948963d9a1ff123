# A deleted value outlasted its erasure in a partly received layer

**Found by** a model tester of the operator's tools, with real processes.

**Symptom.** A tablet lost its relay during a download of layers, and got the blocks and a delete from a neighbour. The value stayed in `layers/` while the tablet was offline, without `erasure_overdue`.

**Cause.** The files of an inactive plan went only once the tablet was current, which needs a peer. An erasure ignored them.

**Fix.** Each erasure marks the plan as expired, and its files go as soon as it is inactive. The mark is only in memory, since a start leads to another erasure.
Seed 42 of the simulator then lost a plan that had received only its model, which no erasure removes. Such a plan now stays. Sparing only an open download without any byte did not fix that seed, since its erasure had waited for the end of the plan.

**Cost.** With `--retention-age`, an outage can discard a download of layers, up to eight times in each age.

**Tests.** `partial_layer_outlasts_erasure`, `TestExpiredPlanIsAbandonedOnceItIsInactive`, `TestErasureEndsOnlyAPlanWithBytesOfALayer`.
