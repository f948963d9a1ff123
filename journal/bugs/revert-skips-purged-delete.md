# A revert skipped a purged delete after a late edit

**Found by** a model tester of the fixes to reverts.

**Symptom.** An offline edit from before a faulty delete arrived after the purge. The revert reported `edited`, and a newer patch that the delete had superseded stayed lost.

**Cause.** `planKey` skipped every key without a selected live version, before it looked at the purged tombstones.

**Fix.** It walks the history if a purged tombstone is greater than the winner. It never deletes such a key. An edit that is later than the tombstone still gives `edited`.

**Cost.** A write after the purge that is older than the tombstone, because of a wrong clock, counts as concurrent with it. If the deleted value is later too, that write becomes a conflict.

**Tests.** `TestRevertUndoesAPurgedDeleteAfterAnOlderLateEdit`, `cases/reverts/revert_skips_purged_delete_with_late_edit.py`.
