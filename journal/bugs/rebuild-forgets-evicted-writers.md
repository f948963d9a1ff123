# After a rebuild, a withdrawal omitted the pruned writes of earlier runs

**Found** as a limit of [the fix for evicted writers](withdrawal-omits-evicted-writers.md), by the model that built it.

**Symptom.** A tablet had written in 20 runs, pruned those blocks and rebuilt its index. After the revocation of its only relay, `unreplicated_blocks` was 3 too low.

**Cause.** Only the index had the entries of the evicted writers, and a pruned log has no trace of them.

**Fix.** Maintenance copies each evicted writer and its last sequence number to the file `EVICTED`, after a start and whenever the writers of the outbox change. A withdrawal counts the union of that file and the index.

| Option | Verdict, by reasoning |
|---|---|
| One total in `OUTBOX` | A salvage can evict a writer a second time, which would count it twice at each rebuild. |
| Restore the entries to the index | The detection of forks reads them too, and the rebuilt index lacks the hashes that they claim. |

**Wrong guess.** The known fault's test expected 20 blocks, and the fix gives 21. The test's harness writes the genesis block again into the emptied store, so its writer returns to the outbox, where a revocation counts that block.
Omitting it was tried and undone: `TestRevocationWithdrawsAdoptedConfirmations` expects it, and too high a count is safe.

**Limits.** The writes are still omitted if a rebuild precedes the file: under an earlier release, on a disk that has been full since the eviction, or before the next step of maintenance. So they are if damage destroys both the file and the index.
After a revocation the count takes about 17 s to become complete, since each step of maintenance withdraws one writer.
The count is above 0 in each case. Pruned writes of the first two releases have no writer entry at all.

**Cost.** A new optional file of about 12 bytes per run with writes. Each change of the outbox's writers reads it and the evicted entries, and each eviction rewrites it.

**Tests.** `cases/confirmations/withdrawal_omits_pruned_runs_after_rebuild.py`, `TestWithdrawalIncludesPrunedWritesOfEvictedWritersAfterARebuild`. `TestKnownFaultWithdrawalOmitsPrunedWritesWithoutTheEvictedFile` shows the limit.
