# `--until-current` waits for kept blocks that were imported

This is open.

**Found by** a model tester of storage faults, in [the fix](bug-until-current-ignores-kept-blocks.md) that makes the wait include kept blocks.

**Symptom.** A device exports and imports its own kept writes. Another device overwrites those keys, and a snapshot replaces the history. The wait then times out, and `drop-staged` keeps the blocks.

**Cause.** The device proves an import from the versions of each key, and the snapshot has removed them. `TestKnownFaultDropStagedKeepsAWriteWhoseReplacementIsPruned` has the same cause.

**Why the fix stays.** Without it the wait passed on a device with the only copy. A fix needs a record of the replacement at the time of the write; none was tried.

**Test.** `cases/imported_kept_blocks_stall_until_current.py`.
