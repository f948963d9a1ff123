# A revert on a pruned node omitted purged deletes, and succeeded

**Found by** a model tester, on real processes.

**Symptom.** A tablet deleted 20 orders. A relay pruned those blocks, and merged the purge of the tombstones. Its revert listed no key and exited with 0 (2 of 2 runs).

**Cause.** Keys came from the author's stored blocks and from live versions, and such a key has neither. The check for a hole before a purge ran only for listed keys.

**Fix.** The same check runs for the revert as a whole, on the holes that the traversal has entered. If it holds and no key was reported as `pruned`, the revert ends with `ErrInvalid`, as an export of incomplete history does.

**Rejected, not built.** Listing the keys of stored purges. A purge does not name the author of a tombstone, so the list would have the deletes of all devices, and the purge may be pruned too.

**Cost.** With purges, a pruned node that stores no block of the author from before `--since` also fails a revert that had nothing to undo.

**Tests.** `TestRevertFailsIfAPurgedDeleteMayBePruned`, `cases/reverts/pruned_revert_omits_purged_deletes.py`.
