# A failed fsync during a reissue lost intact writes

**Found by.** A model tester of the storage core.

**Symptom.** After one failed fsync, 1,488 of 2,000 writes remained, and the status counted 2,000 as reissued.

**Cause.** A reissue commits one pack at a time. A failed background fsync discarded a pack, later commits and the last `Sync` succeeded,
and the originals were given up.

**Fix.** Each commit of a reissue, and its last fsync, require the generation in which it began. After a failure the reissue is repeated.

**Also checked.** `AcknowledgeRebuild` and the salvage of a file also remove something after a `Sync`, and now use the same check.

**Cost.** None.

**Tests.** `TestReissueIsRepeatedAfterAFailedBackgroundFsync`, `cases/damage/failed_fsync_drops_reissued_writes.py`.
