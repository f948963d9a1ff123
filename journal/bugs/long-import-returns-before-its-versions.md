# A long import returned before the times of its versions

**Found by** a model tester of [the wait for the clock](clock-lead-starves-batch.md).

**Symptom.** An import of 5,000 changes of one key with `batch_size=1` dated it 4 s ahead. A put that an offline tablet began after the return lost to it. All clocks were correct.

**Cause.** Each version of a key is at least 1 ms after the last. A call took every lead of over 0.5 s for the error of another clock, and did not wait for it, even if its own node had produced it.

**Other places.** The last of 2,000 concurrent puts of one key returned 1.4 s early. A revert did not wait at all, nor did a write for the blocks that repeat it.
Batches and patches share the code of puts. A reissue keeps the original times, and has no caller.

**Fix.** The store gives each write its return time, under the commit lock. A version counts if it is at most 0.5 s ahead, or at most 1 ms after one for which a local write still waits.
An import waits after each group. It also waits before a group with over 250 versions of one key, 1 ms for each further one, so that readers see a lead of about 0.25 s.

| Option | Result |
|---|---|
| Wait only after each group of 2,048 operations | Rejected: one group can lead by 2 s, which passes for a wrong clock. |
| Wait once, at the end | Rejected: other nodes inherit the lead meanwhile, and do not wait for it. |
| End a group at 250 versions of one key | Built first. `TestImportDoesNotOverwriteWriteMadeAfterItsStart` failed, since a part of a group became visible earlier. |
| At most 250 blocks in any group | Rejected: eight times the fsyncs for an import of distinct keys. |

**Cost.** An import writes one key in at most 1,000 blocks a second. So the imports of `TestRevertKeepsFrequentWritesBeforeSince` and `cases/reverts/frequent_writes_extend_revert.py` take 40 s, and leave no lead.
`TestRevertKeepsAWriteOverAWrongClockBeforeSince` has that trigger.

**Tests.** `TestLongImportKeepsUpWithTheClock`, `TestImportWaitsForItsOwnLeadAfterAFastClock`, `TestConcurrentPutsOfOneKeyReturnAfterTheirTimes`, `TestRevertReportsAVersionAfterItsTime`,
`cases/imports/long_import_returns_before_its_versions.py`.
