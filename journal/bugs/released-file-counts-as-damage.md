# On a full disk, `verify` and `backup` reported a removed log file as damage

**Found by** a model tester of disk faults, once, in a run with random faults. A tablet on a completely full disk reported 87 damaged blocks and refused a backup,
also after two restarts, until the disk had room. No value was lost.

**Cause.** `ReleaseOldestFile` removes a file whose values the index has, to make room for a pruning. `Prune` committed the hole only after it had copied the values of its whole prefix,
which can need far more room than the file has freed. The tester's log fits that: log writes succeeded again 9 s before the first kill, and the hole was still absent after it.

**Fix.** Before the removal, the store reads the heads of the longest prefix whose values are copied. Each step of `Prune` first commits that shorter hole, which takes one log record.

**Cost.** One more log record and fsync per released file.

**Second fix.** If not even that record could be written, or the process ended first, the blocks still counted as damaged. The store now overwrites the preallocated `index/RELEASED` with the prefix before the removal.
A start reads it, and the start and each step of maintenance try to commit the hole. Until then, `verify` and the damaged set treat the blocks as pruned, and a backup fails with `ErrDiskFull`, not `ErrDamaged`.
That costs 2 KiB, and two fsyncs per released file. `TestReleasedFileIsNotDamageBeforeItsHoleIsCommitted` shows it.

**Not fixed.** The overwrite can fail on a copy-on-write file system, or if the heads exceed 2 KiB. The file is removed anyway, since nothing else frees the disk, and a restart before the hole's commit finds damage.

**Tests.** `TestReleasedFileIsPrunedBeforeTheRestOfItsPrefix` fails with the tester's error without the fix. The random run was not repeated.
