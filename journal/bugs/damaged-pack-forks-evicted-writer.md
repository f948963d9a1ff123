# A rebuild with a damaged pack file marked a false fork of an evicted writer

**Found by** a model tester of the outbox, with `damaged_pack_forks_evicted_writer`.

**Symptom.** After a flipped bit in a pack file and an index rebuild of a tablet, its pruned relay had `forked_writers=1` and was inexact.

**Cause.** `findContinuedEntries` saw only intact records. Without the writer's last record, its recreated entry ended too early, and the relay's higher count needed a proof by hash.

**Fix.** A record's header has its own checksum, and all hashes and dots. The scanner returns the intact header of a damaged record of a pack file in file order, and it extends the entry as an intact record does.
A count above the entry still needs a proof, so a clone is still exposed.

**Rejected.** Taking the last block from the parent links of later records would survive a destroyed header. But such a parent may be the head of a clone's branch that a snapshot has brought,
and its count would then confirm this device's own branch.

**Cost.** The destroyed blocks count as unconfirmed until a peer counts them. By the code, they are reported as lost if no peer in reach has them.

**Open.** The entry still ends too early if the damage is in that header. `TestKnownFaultDamagedPackHeaderHidesTheLastBlock` shows it. A fix needs the evicted entries outside the index.

**Tests.** `TestRebuildFindsTheLastBlockOfAnEvictedWriterInADamagedPack`, and the case.
