# A watch gets 400 for its own cursor

**Found by** a model tester of histories.

**Symptom.** A purge ended a watch inside a hole. Its last cursor got 400 instead of 410, so the consumer never scanned again.

**Cause.** A void cursor has the greatest position, and kept the end of its hole. The check of its form required that end to be greater.

**Fix.** That check exempts the void position, so cursors that are already saved get 410 too.

**Other places.** The cursor of the change feed has no void form.

**Cost.** None.

**Tests.** `cases/feeds/purge_after_snapshot_gives_malformed_watch_cursor.py`.
