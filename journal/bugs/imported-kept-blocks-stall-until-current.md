# `--until-current` waits for kept blocks that were imported

**Found by** a model tester of storage faults, in [the fix](until-current-ignores-kept-blocks.md) that makes the wait include kept blocks.

**Symptom.** A device exports and imports its own kept writes. Another device overwrites those keys, and a snapshot replaces the history. The wait then times out, and `drop-staged` keeps the blocks.

**Cause.** The device proves an import from the versions of each key, and the snapshot has removed them.

**Fix.** The store holds the keys of its own staged and kept blocks in memory. A local write of such a key stores its time in a setting, in the same record. The drop and the wait accept that as proof.
The keys come from the staging, from the pass over the kept blocks, from each export, and from up to 4 MiB of staged packs that the first write of a run reads.

**Rejected without a trial.** Saving the proof before it disappears: a prune, a released file, a snapshot and a purge would each have to read all staged packs.
Removing replaced blocks at once: their descendants could no longer merge if the ancestor returned.

**What remains.** No setting exists for an import under an earlier release, beyond 131,072 keys, or after an index rebuild, and that of a slow clock proves nothing. The drop then keeps the write, which loses nothing.

**Cost.** About 35 bytes in the index for each such key, which are never removed, and a few MB of memory at most. While such blocks exist, each local write hashes its keys.

**Tests.** `cases/confirmations/imported_kept_blocks_stall_until_current.py`, `TestDropStagedRemovesAWriteWhoseReplacementIsPruned`, `TestWriteAfterARestartRecordsTheReplacementOfAStagedKey`.
