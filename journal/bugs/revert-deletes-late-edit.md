# A revert deleted an edit that had arrived after a purge

**Found by** a model tester of reverts, documents and purges.

**Symptom.** An offline edit had become the value after the purge of a later tombstone. A revert of a write over that edit deleted the key.

**Cause.** The revert took every version below a purged tombstone for deleted, although the delete had not seen this one.

**Fix.** `revertWalk` follows `supersedes` from the purged tombstones, and excludes only the versions that it reaches.

**Other places.** A node that lacked the block of the earlier value restored a lesser concurrent edit, and so dropped the value that would have won. It now reports `pruned`. So does a node whose hole may hide a purge of the earlier value.

**Cost.** One block read per version between a purged tombstone and the restored one. A node with incomplete history skips more keys.

**Tests.** `TestRevertRestoresAnEditThatAPurgedDeleteHadNotSeen`, `TestRevertSkipsAKeyWhoseWinnerIsPruned`, `cases/reverts/revert_deletes_late_edit_after_purge.py`.
