# Two refusals that were minutes apart ended the wait for an upload

**Found by** a model tester that read [the fix for a single refusal](refused-state-ends-upload-barrier.md). It was reproduced in a Go test, not on real processes.

**Symptom.** The holder of a wiped device's writes refused its state, left for 3 minutes, and refused once more. The device became ready without those writes.

**Cause.** The times of the first and last refusal lasted for as long as the block was awaited, so two short outages counted as one long one.

**Fix.** Both times expire 60 s after the last refusal. They expire at the next report of the block too, since a new refusal is visible before `checkGaps` records it.
A holder of a lost block refuses on each connection, and stops counting after 15 s without one, so short connections still end the wait.

| Rejected, without an implementation | Reason |
|---|---|
| Expire them with the connection | Connections of under 10 s would never end the wait for a lost block. |
| Expire them 60 s after the last report of the block | A pruned block can be reported throughout a long download between two refusals. |

**Limits.** Two short outages within 60 s still counted as one, which was [a bug](two-brief-refusals-end-upload-barrier.md).

**Cost.** After 60 s without a refusal, a lost block needs two new ones. A connected holder whose refusals are always over 60 s apart stays awaited.

**Tests.** `TestExpiredRefusalsDoNotEndAnUpload`. `TestLostBlockEndsAnUploadOverShortConnections` passes with and without the fix.
