# A bad sector in a saved download stopped the catch-up

**Found by** a model tester who read the code. A test confirmed it.

**Cause.** Only a wrong checksum discarded a download. After EIO in a chunk or in the context, each installation read the same sector again, and a node whose peers had pruned had no other way forward.

**Fix.** `classifyReadError` makes such a read `ErrDamaged`, so the download starts again in new files.

**Cost.** The download is repeated. It holds only copies of a peer's state, so no write is at risk.

**Second fix.** The first one also discarded a download in a read outage, and missed a bad sector in the last page, which fails each append. The download now reads through
the store's [probe](read-outage-deletes-writes.md), and reads the page after a failed append. `partial/blocks/` and a relay's snapshot cache already drop a file after a read error.

**Tests.** `TestBadSectorInADownloadIsDamage`, `TestReadOutageDoesNotDamageADownload`, `TestBadSectorAtTheEndOfADownloadIsDamage`, `cases/damage/bad_sector_in_download_stalls_tablet.py`.
