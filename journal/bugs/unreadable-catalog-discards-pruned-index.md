# A read error of the catalog deleted a pruned relay's only copy of values

**Found by** a model tester who tried to break [the refusal to replace such an index](replaced-index-is-removed.md).

**Symptom.** One start of a sole, pruned relay could not read `index/CATALOG`, and removed every table, all of them intact.
With bad sectors in both `HOLES` and the entries of `index/`, it replaced the index and stayed `joining`.

**Cause.** The start took an unreadable catalog for a corrupt one, and an unreadable hole record for an absent one.

**Fix.** A relay that has a file `HOLES`, readable or not, refuses to start at a read error of its index. The error names the marker that starts it without that index.

**Left open, and fixed later.** [Tablets, failed checksums and a kill after the first prune](damaged-table-discards-pruned-index.md), and [the single copy of the catalog](catalog-has-one-copy.md).

**Cost.** A pruned relay with a lasting bad sector there needs an operator, also if other relays have its values.

**Tests.** `TestUnreadableCatalogOfAPrunedRelayIsKept`, `TestUnreadableIndexOfAPrunedStoreIsKept`, `cases/damage/unreadable_catalog_discards_pruned_index.py`, `cases/damage/unreadable_hole_record_exposes_pruned_index.py`.
