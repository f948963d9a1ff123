# A mirror of a watch missed an edit that arrived after a purge

**Found by** a model tester of reverts, documents and purges.

**Symptom.** The watch reported a tombstone, and after its purge an offline edit with a lesser version. A mirror that keeps the greater version had the key deleted for good.

**Cause.** A purge lets a winner decrease, and the watch passed that on.

**Fix.** The cursor records the first purge since the start and the time of the greatest purged tombstone. For an event below that time, the watch looks up the purges of its key. If one had a greater tombstone, a value expires the cursor, and a tombstone is reported with that greater version.

**Rejected.** A version above the tombstone would match no read and no condition. Dropping the edit loses data. Omitting a lesser tombstone would hide the delete from a watcher that is behind. The time alone would expire every watch for any tablet that was offline for longer than the retention; a node that has pruned the purge still has to do so.

**Cost.** Only with purges: such an edit makes each watcher of its key scan again, and a watcher that is behind a purge reads the keys up to it twice.

**Tests.** `TestWatchExpiresOnlyForAnEditBelowAPurgedTombstone`, `TestPurgeOfTombstones`, `cases/feeds/watch_mirror_misses_edit_after_purge.py`.
