# A rebuild on a low disk stranded unsent writes

**Found by** a model tester of the storage core.

**Symptom.** A pruned tablet with offline writes and 3 MB of free space met a flipped bit in a table of its index, and then reached its relay. It discarded the index at the relay's first answer, before its upload had ended.
It then served and uploaded nothing until space was freed. In some runs the salvage took the last byte, and the node did not start again.

**Cause.** `CanRebuild` asked whether the peers had the pruned blocks, and not whether the disk had room to fetch them.

**Fix.** A rebuild that needs a peer waits until a catch-up would be admitted, counting the space that the rebuild frees. The node serves its intact keys and uploads meanwhile, and its health asks for space.

**Failed attempts.** The first fix did not count that the rebuild writes the unreplicated blocks again. A tablet that had filled its own disk with 80 MB of offline writes still stranded them.
The second subtracted their size. That estimate became true in mid-upload, and stranded the last third on a slower link. So a pruned node with unreplicated writes now rebuilds only with room for twice its log besides the reserve.
That waited for ever if the damage blocked the upload. Detecting a failed fetch missed an upload that just stops. So the second estimate applies again after 20 s with a peer and without a confirmation.

**Rejected.** Waiting for every upload, whatever the space, could block a rebuild for good, since the damage may end each session.

**Cost and limits.** The index is only an estimate of the state's size, so a rebuild that would just have fitted can wait for free space.
A link that takes over 20 s for one pack looks like a blocked upload, so the estimate can still strand the end of a backlog there. A model tester saw that in one of five runs at 1.5 kB/s, for 120 of 1,262 writes. An unpruned node with an intact log rebuilds at once, as before.
An index that does not open is rebuilt at the start, whatever the space. The tester stranded the same backlog that way, and it stays a known issue: `cases/damage/unopened_index_strands_offline_backlog.py`, which failed in 8 of 8 runs.

**Tests.** `TestRebuildWaitsForRoomToCatchUp`, `cases/full_disks/running_rebuild_fills_low_disk.py`, `cases/damage/rebuild_strands_offline_backlog.py`, `cases/damage/rebuild_strands_end_of_backlog.py`, `cases/damage/rebuild_waits_for_blocked_upload.py`, `cases/damage/failing_snapshot_prevents_rebuild.py`.
