# The overlap listed every key of a writer's last batches

**Found by** a model tester of state merges, in the fix that [compares both branches of a fork](write-lost-under-hidden-fork.md) (241fef3).

**Symptom.** After four batches of 10,000 keys, a state with two small writes took 769 kB and 78 s at 10 kB/s. Before that fix it took 2.5 kB and 1.1 s.

**Cause.** The overlap was limited in blocks. The fix had extended it to every writer in which the receiver is behind, and had assumed one key per block.

**Fix.** A request gets at most eight keys of each block of the overlap. One is enough to compare the hashes of a dot.

**Cost and limits.** A fork of large batches stays hidden if the first eight live keys of each have all lost to later versions and the samples miss it too. A sender of 4a49122 has no such limit.

**Tests.** `TestOverlapOfABatchIsLimited`, `cases/snapshots/overlap_lists_stored_batches.py`.
