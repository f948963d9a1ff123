# A clock that was 0.4 s ahead starved batches with a patch or a condition

**Found by** a model tester of the HTTP API, who tried to break [the wait for the clock](small-clock-error-spreads.md).

**Symptom.** A device whose clock was 0.4 s ahead wrote a document five times a second. A batch that patched it got 503 after 13 s.

**Cause.** The batch waited for the clock before its commit. The key changed during each wait, so each of the 64 attempts was stale. A client's own condition would fail in the same way.

**Fix.** The batch commits at once, dated up to 0.5 s ahead, and the call returns when the clock has reached that time. Its time thus lies within the call,
so it cannot win against a write that starts after its return, and the error does not accumulate, since the limit is relative to the node's own clock.

**A bug in the fix,** which another model tester found. A put that had read the batch inherited its time and returned at once, and then beat a later put of an offline tablet
(`cases/clocks/advanced_batch_spreads_clock_error.py`, `TestPutReturnsAfterTheTimeOfItsVersion`). Every write now waits for its versions' times, up to 0.5 s.
Imports and datastore batches were omitted at first (`cases/imports/import_returns_before_its_versions.py`, `TestImportReturnsAfterTheTimeOfItsVersions`).

**Rejected.** One deadline for all attempts cures patches, but not a client that repeats a conditional batch.

An import could still [date a key over 0.5 s ahead by itself](long-import-returns-before-its-versions.md).

**Cost.** A reader can see the batch up to 0.5 s before its time. A write takes as much longer as its key's previous version is ahead, so one key takes about 1,000 calls a second.

**Tests.** `TestConditionalBatchAfterAFastClockNeedsOneAttempt`, `TestBatchAfterARecentWriteHasOneVersion`, `cases/clocks/small_clock_lead_starves_patch_batch.py`.
