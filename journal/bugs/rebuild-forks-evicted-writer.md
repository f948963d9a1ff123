# An index rebuild marked a false fork of an evicted writer

**Found by** a model tester of upgrades and backups, with `rebuild_forks_evicted_writer`.

**Symptom.** A pruned tablet with over 17 runs rebuilt its index, marked a fork, and reissued 10 confirmed writes. Deleted and overwritten values returned as conflicts.

**Cause.** Evicted outbox entries exist only in the index. The salvage created one again from the local records of a kept segment. The writer's later blocks were in a pack file, whose records are not local.
So `Last` was in the middle of the writer, and the peer's higher count needed a proof by hash, which a pruned peer lacks.

**Fix.** `findContinuedEntries` extends an entry with its writer's later blocks in pack files. It stops at a second block with the dot of `Last`, since the rest may be a clone's.

**Rejected.** Exempting every recreated entry from the proof would let a clone's count stand in for unconfirmed writes, whose entries a salvage creates in the same way.

**Cost.** One search of the outbox per repacked block in a salvage, not measured. The added blocks count as unconfirmed until a peer sends its count.

**Tests.** `TestRebuildFindsTheLastBlockOfAnEvictedWriter`, and the case, which damages both copies of the catalog.
