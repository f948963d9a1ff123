# A revert on a pruned node deleted a key that it had to restore

**Found by** a model tester of the fixes to reverts.

**Symptom.** A tablet deleted an order, and wrote it again after the purge. A relay that had pruned the delete and the purge reported `deleted`, and a relay with all history then `edited`.

**Cause.** A write after a purge supersedes nothing, so the walk ended without a version. Only a version that the walk had found was checked against unstored purges.

**Fix.** The outcome is `pruned` if a hole may have both a purge and a selected block. A hole has no times, but it has no selected block if a stored block of the author follows it and precedes `--since`.

**Rejected.** The times of other authors' blocks after the hole: one slow clock would bring the bug back.

**Cost.** With purges, a pruned node that stores no earlier block of the author reports `pruned` for the keys that the author has created.

**Tests.** `TestRevertSkipsAKeyWhoseSelectedDeleteMayBePurgedAndPruned`, `cases/reverts/pruned_revert_deletes_recreated_key.py`.
