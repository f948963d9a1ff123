# An evicted history import reported a closed node

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** It got `closed` instead of `busy`, and saved 0 of its 99 complete blocks.

**Cause.** As in [the other import](evicted-import.md), the eviction canceled the context of the last commit.

**Fix.** Both imports share one context, which an eviction does not cancel.

**Other places.** No other request commits after a failed read.

**Cost.** None.

**Tests.** `TestEvictedHistoryImportSavesItsEarlierBlocks`, `cases/imports/evicted_history_import_reports_closed.py`.
