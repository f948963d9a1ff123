# Staged writes never got their second copy back

**Found by** a review of the documented limits.

**Symptom.** A wiped device had fetched its own writes back and staged them. After one moment of low disk space they had one copy until they merged, so damage then destroyed them.

**Cause.** The copies were removed or skipped on a low disk, and nothing wrote them later.

**Fix.** An empty file records that a copy is missing. Maintenance writes the copies again, one pack at a time, once the space is ample and has grown by half a reserve.

**Failed attempt.** Admitting a pack only with room for its copy, and keeping the copies on a low disk. With 150 MiB of own writes on a disk of 400 MiB, the fetch stopped, and `drop_staged_fills_disk` failed in its set-up. It also saves no write: a refused block has no copy on this device, and no peer gives up its own for a staged one.

**Still open.** While the disk is low, those writes had one copy here, besides that of their sender. [A low disk now keeps a part](low-disk-drops-copies-of-staged-writes.md).

**Cost.** One more read of the staged packs after each such period.

**Tests.** `TestOwnStagedBlocksGetTheirCopyOnceTheDiskHasRoom`.
