# A read error of the catalog deleted a pruned relay's only copy of values

**Found by** a model tester who tried to break [the refusal to replace such an index](bug-replaced-index-is-removed.md).

**Symptom.** One start of a sole, pruned relay could not read `index/CATALOG`, and removed every table, all of them intact.
With bad sectors in both `HOLES` and the entries of `index/`, it replaced the index and stayed `joining`.

**Cause.** The start took an unreadable catalog for a corrupt one, and an unreadable hole record for an absent one.

**Fix.** A relay that has a file `HOLES`, readable or not, refuses to start at a read error of its index. The error names the marker that starts it without that index.

**Still open.** A tablet has no operator, so it still rebuilds, as does any node whose catalog fails its checksum. A second copy of the catalog would cover both; it has not been tried.
A failed checksum of a table that the start reads has the same effect (`cases/damaged_table_discards_pruned_index.py`, an expected failure).
Refusing that start too would keep the bytes, and end the automatic repair of pruned relays; it has not been tried either.
`HOLES` is written shortly after the first prune, so a kill in between leaves the index unprotected.

**Cost.** A pruned relay with a lasting bad sector there needs an operator, also if other relays have its values.

**Tests.** `TestUnreadableCatalogOfAPrunedRelayIsKept`, `TestUnreadableIndexOfAPrunedStoreIsKept`, `cases/unreadable_catalog_discards_pruned_index.py`, `cases/unreadable_hole_record_exposes_pruned_index.py`.
