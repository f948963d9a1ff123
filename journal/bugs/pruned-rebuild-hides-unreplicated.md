# After the rebuild of a pruned log, the status omitted unreplicated writes

**Found by** a model tester. An offline tablet with the only copy of a write had `unreplicated_blocks` 0.

**Cause.** The count came from log positions. A salvaged write has none until its pruned ancestors return.

**Fix.** While the store has orphans, the status also counts by the sequence numbers of the outbox.

**Rejected.** The same count in announcements: peers derive a mark from it and the length of the log, which does not include those writes.

**Limit.** The unmerged writes of format 1 [count as one](destroyed-format-1-write-is-not-reported.md). The fleet view had [the same fault](upload-backlog-omits-salvaged-writes.md).

**Cost.** A destroyed write counts until the node reports it as lost.

**Tests.** `TestUnmergedWriteIsUnconfirmedAfterAPrunedRebuild`, `cases/confirmations/pruned_rebuild_hides_unreplicated.py`.
