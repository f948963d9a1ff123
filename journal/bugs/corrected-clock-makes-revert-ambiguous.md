# After a clock was set back, a revert skipped new writes

**Found by** a model tester, as a regression of [the fix for reissued writes](revert-undoes-reissued-write.md).

**Symptom.** A tablet wrote once with a clock that was a day ahead, and five more keys after the correction. A revert from 1 s before those skipped all five as `ambiguous`.

**Cause.** A tablet kept its writer until it restarted, and a revert takes each block from before its writer's hour for a reissue.

**Fix.** An ordinary write draws a new writer if the current one is of a later hour. That also covers a write between the batches of a [reissue](reissue-makes-later-revert-ambiguous.md).
A clock that alternates adds no further writer, since one of an earlier hour suits both times.

| Option | Verdict, by reasoning |
|---|---|
| Test `IsCreatedAfter` of the clock | No writer has the hour 0, so a clock that starts at the Unix epoch would draw a writer for each write. The hours of two writers are compared instead. |
| No limit | Each write between two batches of a reissue adds two writers, and every node keeps a context entry for each. |
| Two writers that alternate | The outbox is ordered, and a peer that holds one entry's blocks is taken to hold those of the earlier entries. |
| Delay the writes until the reissue has ended | A late salvage reads files with bad sectors meanwhile, which has no time limit. |

**Limit.** The write keeps the writer if the outbox already has 6 of the current hour, as after that many interruptions of a reissue. A revert reports such a key as `ambiguous`, as before.

**Cost.** One writer per correction across the start of an hour, and up to 12 an hour during a reissue.

**Tests.** `cases/reverts/corrected_clock_makes_revert_ambiguous.py`, `TestWriteAfterAClockCorrectionDoesNotCountAsReissued`, `TestWriteDuringAReissueDoesNotCountAsReissued`, `TestWritesDuringAReissueAddALimitedNumberOfWriters`, `TestAlternatingOrUnsetClockKeepsItsWriter`.
`TestKnownFaultWriteAfterManyBatchesOfAReissueCountsAsReissued` shows the limit.
