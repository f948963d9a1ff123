# One bad bit in the catalog made every table of the index unusable

**Found by** a model tester, as [a read error on a pruned relay](unreadable-catalog-discards-pruned-index.md).

**Symptom.** A pruned node whose `index/CATALOG` was damaged could not serve any value that no peer had, although all tables were intact.

**Cause.** Only that file says which tables are current, and in which order.

**Fix.** Each save first replaces `CATALOG.copy`. If that fails, it removes the copy, since an outdated one would undo durable runs.
A start renames the copy over a damaged catalog, which needs no free space, and writes a copy that is missing or different.

**Failed attempt.** The first version left the repair to Pebble's next manifest. Pebble writes none as it opens, so the catalog stayed damaged, and a fault in the copy then caused a rebuild.

**Rejected.** Both copies in one file need no further fsync, but one bad inode takes both, and release 10de175 reads the same format.

**Cost.** One more file write and two more fsyncs per index run or compaction. The time has not been measured.

**Tests.** `TestPrunedIndexSurvivesDamageToOneCatalogCopy`, `TestOutdatedCatalogCopyIsNotUsed`. The tests that damage the catalog to cause a rebuild now damage both copies.
