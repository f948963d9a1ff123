# A restored backup of the second release marked a false fork

**Found by** a model tester of upgrades and backups, with `released_backup_marks_false_fork`.

**Symptom.** After the restore of a backup of caf0db8 among pruned peers, every node was `inexact`, and superseded versions returned as conflicts.

**Cause.** That release's backup does not end the running writer. The restored outbox entry ended in the middle of it, and the peers' higher count needed a proof by hash.

**Fix.** A restore of an earlier format creates the file `RESTORED` before `FORMAT` is complete. The first start fills it with its outbox, and those writers need no proof. Later writers do.

**Rejected.** A flag in the entry changes the checkpoint's encoding, and is lost with an evicted entry at a rebuild.

**Cost.** A real clone of one of those writers is not exposed by its higher count alone, as in caf0db8. The first start fails if it cannot write the file.

**Open.** By the code, a writer whose blocks in the backup all precede its checkpoint is not listed, and a later rebuild can create its entry from a kept segment. A backup of the restored node does not contain the file. Neither has a test.

**Tests.** `TestOnlyWritersOfAnEarlierBackupNeedNoProof`, and the case.
