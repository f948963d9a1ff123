# A revert undid writes that an earlier release had made before its start time

**Found by** the model that fixed [the same fault for new blocks](revert-selects-raised-block-times.md).

**Symptom.** After an upgrade from 10de175, a revert undid readings of one key that had been acknowledged before `--since`.

**Cause.** Earlier releases gave a block the greater of the clock and 1 ms after the versions that it superseded: up to 60 s more, and in fbfa372 without a limit.

**No exact selection is possible.** Take a version at time t. A write over it with the clock at t − 30 s and one with the clock at t + 1 ms are the same block.
A revert since t − 10 s must keep the first and undo the second.

**Fix.** The revert refuses to guess. It skips a key whose result depends on such a block, with the new outcome `ambiguous`, and the command exits with 1. A block is certain if it is not exactly 1 ms after a version that it supersedes,
if it is of format 2 and at least 60 s after `--since`, or if an earlier block of its writer is certain or has an operation time that only this release writes.

**Rejected.** Reporting `pruned`: its remedy, a relay with all history, does not help. Taking the time of the writer's next block as an upper bound: that decides some more keys, but not the last writes of a series, and needs another pass.

**Limit.** A reissue keeps a raised time, but may not name the version that raised it, which has [its own fix](revert-undoes-reissued-write.md).

**Cost.** No block records its release. So a write of this release is skipped too if it is its process's first after `--since`, within 60 s of it, and exactly 1 ms after a version that it supersedes.

**Tests.** `TestRevertSkipsAWriteWhoseTimeMayBeRaised`, `cases/upgrades/upgraded_revert_undoes_writes_before_since.py`.
