# A reissue revived a purged value for good

**Found by** a model's review of purges. [The other attempts](bug-purged-value-returns.md) have their own entry.

**Symptom.** A damaged tablet that knew no relay reissued a write whose original the fleet had deleted and purged. The value returned on every node, and stayed.

**Cause.** A reissue is a new version, which no tombstone names. Its author forgot the original, and no other node ever knew it.

**Partial fix.** The author keeps a setting with the dots of originals and reissues. After each merged purge it deletes every reissue that is the value of its key although its original is merged and not live.
The tombstone supersedes only the reissue and is 1 ms after it, so every later edit wins. A count in the context proves that an original is merged only if it ends at the hash of a recorded original.

**Rejected.** A purge of the reissue instead of a tombstone: watches and mirrors rely on purges superseding only tombstones.

**Still open.** Other nodes show the value until the author has caught up and its delete has arrived. Closing that interval needs a block format that names the original.
The value stays if the original is of format 1 or of a forked writer, if the writer's count ends at a destroyed block, or if the author lacks the setting: after a wipe or further damage,
a crash between the reissue and the setting, or a reissue by an earlier release.

**Cost.** One entry of two dots and a hash prefix per reissued block, which is never removed. A node whose originals have merged after all scans its keys after each purge. The time was not measured.

**Tests.** `TestAuthorDeletesTheReissueOfAPurgedValue`. `TestKnownFaultReissueShowsAPurgedValueUntilItsDelete` shows the interval. There is no case on real processes.
