# A restart confirmed records that were only in the page cache

**Found by.** A model tester of the storage core.

**Symptom.** A relay that restarted after a failed fsync confirmed a write, and lacked it after a clean reboot.

**Cause.** Linux marks the pages of a failed fsync as clean. The replay read them, and its fsync succeeded without writing them.

**Fix.** The replay writes the records and copies again whose fsync no later record confirms, and syncs them.

**Also checked.** Evicting the pages is only advice to the kernel, and is not portable. Pack, copy and index files are written anew after a
failure.

**Cost.** One more fsync per start. After a crash, a start fails while that overwrite fails, as on a full copy-on-write file system.

**Tests.** `TestStartRewritesTheRecordsOfAFailedFsync`, `cases/damage/restart_replays_failed_fsync.py`.
