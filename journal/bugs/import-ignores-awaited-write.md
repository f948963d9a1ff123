# An import or a revert did not follow the write in `after`

**Found by** a model tester of imports. No release has it.

**Symptom.** An import with `after` left the awaited value as a conflict. A revert with `after` reported its key as edited, and succeeded.

**Cause.** The ticket precedes the wait, so the awaited write was merged after the ticket and dated before it. The guard [against slow clocks](abandoned-import-overwrites-slow-clock.md) keeps such versions.

**Fix.** That guard starts at the log position after the awaited block, or after the horizon if a snapshot has brought it. A version that is dated after the ticket is protected as before.

**Other places.** Puts and patches with `grace_period=0` use the same guard.

**Cost.** A backdated write that is merged between the ticket and the awaited block is superseded, also if it is no ancestor of that.

**Tests.** `cases/abandoned_writes/import_and_revert_ignore_awaited_write.py`, `TestImportSupersedesOnlyTheBackdatedWritesThatItHasAwaited`.
