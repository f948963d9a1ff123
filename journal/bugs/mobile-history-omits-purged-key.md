# `mobile` gave an empty history for a purged key

**Found by** a model tester of the clients and connectors.

**Symptom.** `ListHistoryPage` returned no records where the HTTP API listed the tombstone and the earlier values.

**Cause.** It took a key without a live version for a key without a history.

**Fix.** It always reads the history, and maps only that call's `ErrNotFound` to an empty page.

**Cost.** One search for purges for an unknown key.

**Tests.** `TestHistoryPageHasTheVersionsOfAPurgedKey`, `cases/feeds/mobile_history_omits_purged_key.py`.
