# An evicted import dropped its earlier lines

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** It got `closed` at line 1501, with 0 operations saved.

**Cause.** The eviction's read deadline canceled the request's context, which the last commit used.

**Fix.** An eviction does not cancel the import's context.

**Other places.** A disconnect still does.

**Cost.** None.

**Tests.** `TestEvictedImportSavesItsEarlierLines`, `cases/imports/evicted_import_drops_earlier_lines.py`.
