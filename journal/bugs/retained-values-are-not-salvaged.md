# Nothing could read the intact values of a retained index (partly fixed)

**Found by** the model that wrote [the retention of a damaged index](damaged-table-discards-pruned-index.md).

**Symptom.** One flipped bit in the checkpoint's table of a pruned node made every pruned value unreachable, if no peer had it. The tables with those values stayed intact on the disk.

**Cause.** Only Pebble read the tables, through the catalog, and a store opens only with its checkpoint.

**Fix.** `index.IntactIterator` merges the tables without a catalog, and seeks past a damaged block by the table's own index. `dagkv export --staged` ends with the versions that it finds.
It omits a version that a table deletes, that the node's context counts, or that is below a live or staged version of its key, so an import overwrites no greater version that the node knows.

**Not fixed.** The values do not return by themselves, or with their versions. `TestKnownFaultValuesOfARetainedIndexAreNotSalvaged` stays an expected failure. These designs were rejected without a build:

- Installing the versions in the new index. The damaged table has the heads, the holes and the context, so the result would be no merge of a gap-free history, and no snapshot of it could say what it supersedes.
- Reissuing them automatically. A damaged block can hide the delete of a key, which the reissue would revive on every node, and an absent tablet may still have the originals.
- A second copy of the small tables. It would prevent most such starts, but helps no existing index, and no damage to a table that the replay of the log reads.

An intact edit that is below another version of its key is not exported, although it would have been a conflict.

**Cost.** While a discarded index exists, the export reads all of its state, and holds a hash and a version for each staged key.

**Tests.** `TestStagedWritesRescueTheValuesOfARetainedIndex`, `TestIntactValuesOfARetainedIndexAreListedUntilTheyAreMerged`, `cases/damage/retained_index_values_are_not_exported.py`.
