# A running unpruned node started a rebuild that could not fit

**Found by** a model tester of the rebuild. The previous release has the bug too.

**How it showed.** A tablet with 40 MiB of offline writes and 3 MiB free met a flipped bit in its index. The salvage filled the disk, and the node served and uploaded nothing until space was freed.

**Cause.** The check before a rebuild counted only the copy of the staged blocks, and nothing once the damage was saved. The salvage writes each file of the log again before it removes that file.

**Fix.** For a whole log, the check also counts the largest file, the copy files and the restored blocks, less the index and the value cache. The node serves its intact keys and uploads while it waits.

**A wrong guess.** The largest file alone was too little. Unreplicated blocks are written twice, and their copy files are removed last: 40 MiB in two files need 60 MiB. With exactly that estimate, 26 MiB free still stalled and 34 MiB did not, so it has a margin of half a file.

**Still open.** A restart during the wait starts the rebuild without the check. A new index that outgrows the margin during the salvage can still fill the disk.

**Cost.** A rebuild that would fit can wait for space or for a restart: in the case, it waits with 38 MiB free, where 34 MiB were enough. A segment with many staged packs raises the estimate further.

**Tests.** `cases/full_disks/unpruned_rebuild_fills_low_disk.py`, `TestRebuildWaitsForRoomForTheLargestLogFile`.
