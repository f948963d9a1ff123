# A write that waited for its commit time ignored Close

**Found by** a model that read [the reservations of versions](peer-inherits-clock-lead.md).

**Symptom.** With thousands of writes of one key in progress, `ErrClosed` could come seconds after `Close`.

**Cause.** `waitForCommitTime` waited only for its timer and the caller's context.

**Fix.** It also ends when the node closes, and the commit then reports `ErrClosed`. This has no cost. A write that is already saved still waits for the time of its version, and succeeds.

**Test.** `TestCloseEndsTheWaitForACommitTime`.
