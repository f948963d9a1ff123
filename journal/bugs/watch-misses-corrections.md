# A watch missed a state merge that only removed versions

**Found by** a model tester of the API. After a relay had corrected an inexact tablet, a mirror kept a conflict count on 99 keys, with no event and no end of its watch.

**Cause.** A watch follows log positions, and only a new hole voided its cursor. A merge that adds no block has no hole. After a fork it can also remove a winner,
and `RestoreForkedVersions` adds versions in the same way.

**Fix.** `switchState`, which commits both, counts each switch that adds no position in the index key `at`. The count is part of a cursor's timeline, so open watches end and saved cursors get 410, also after a restart.

**Rejected.** A hole of one position would inflate the count of merged blocks, which spreads with snapshots. The lineage as a part of the cursor returns to 0, and some such merges keep it.

**Wrong guess.** The case passed before the fix, but only since the tablets now refuse the merge that was its trigger. It now runs `dagkv finish-upgrade`, requires the conflicts, and fails without the fix.

**Cost.** Clients scan again after such a merge. Earlier releases ignore the new key, and existing cursors stay valid.

**Tests.** `TestWatchExpiresAtAMergeThatOnlyRemovesVersions`, `cases/conflict_watch_misses_corrected_conflicts.py`.
