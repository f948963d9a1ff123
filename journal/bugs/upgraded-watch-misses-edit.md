# A watch that resumed after an upgrade reported an older version

**Found by** a model tester of the fixes to watches.

**Symptom.** A watch of release 10de175 reported a tombstone, which was then purged. After the upgrade it reported an older late edit instead of ending with 410, so a mirror kept the key deleted.

**Cause.** A cursor of that release had the same text as a new one that had met no purge.

**Fix.** Every new cursor has the summary of purges. One without it expires if the node has merged a purge.

**Cost.** Four characters in each cursor. With purges, each watch consumer scans once more after the upgrade.

**Tests.** `TestWatchCursorOfAnEarlierReleaseExpiresAfterAPurge`, `cases/upgraded_watch_misses_edit_after_purge.py`.
