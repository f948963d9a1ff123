# A delayed rebuild restored dropped blocks, and discarded newly staged ones

**Found by** a model tester of [the fix for rebuilds](rebuild-still-discards-staged-blocks.md). The previous release has the bug too.

**How it showed.** While a second rebuild waited for its backoff, the operator imported and dropped kept writes. After the rebuild, the export listed them again.

**Cause.** An unpruned node writes `staged-copy/` as soon as it finds the damage, and never wrote it again. Own blocks that were staged later were missing from it.

**Fix.** The store remembers the staging counters of its copy. A drop writes the copy again, and so do the rebuild and a stop if the counters have changed.
The earlier file is removed once the log is durable, unless a pack is unreadable: that file may have its last copy.

**Rejected without a trial.** A copy after each staged pack: each one reads all staged packs.

**Still open.** A kill during the delay loses the own blocks that were staged since the last copy, unless a peer sends them again. (`TestKnownFaultKillBeforeADelayedRebuildLosesStagedBlocks`) An unreadable pack lets dropped blocks return.

**Cost.** One more copy, for which the rebuild may wait for space.

**Tests.** `cases/rebuild_revives_dropped_blocks.py`, `TestDelayedRebuildOmitsBlocksThatWereDroppedMeanwhile`, `TestDelayedRebuildKeepsBlocksThatWereStagedMeanwhile`.
