# An upgrade left unreplicated writes with one copy

**Found by** a model tester of the operator's tools.

**Symptom.** An offline tablet was upgraded from the first release. One flipped bit then destroyed an acknowledged write from before the upgrade.

**Cause.** A segment of format 1 has no copies, and only checkpointed packs get a copy file. An offline tablet may not checkpoint for thousands of writes.

**Fix.** The first maintenance step of each start checkpoints if a replayed pack has an unreplicated write and no copy, and retries after a failure.
The condition names no format, so it also covers the salvaged records of format 2, and a directory that a later release has already opened.

**Cost.** One checkpoint after such a start.

**Tests.** `TestUnreplicatedWritesOfVersion1GetASecondCopy`, `cases/upgrades/upgrade_leaves_unreplicated_writes_single.py`.
