# A purge hid a key from reverts and histories

**Found by** a model tester of reverts, documents and purges.

**Symptom.** On a relay with all blocks, a purged key had no history, and the revert of its delete reported `pruned`.

**Cause.** Both started at the live versions, and no version names a purged tombstone.

**Fix.** `purgeIndex` lists the stored blocks with purges. Histories and reverts also start at their tombstones.

**Rejected.** The marker of a purge names its block, but is collected after one more retention.

**Limit.** A write after a purge does not name the tombstone, so the revert orders the two by version. That is wrong only if the writer's clock is behind by more than the retention.

**Cost.** Only with purges: the first history or revert after a start reads the keys of the whole log, and each history reads one block per round of purges. The index holds two keys per purge block.

**Tests.** `TestRevertAndHistoryReadBehindAPurge`, `cases/reverts/purge_prevents_revert_of_deletes.py`.
