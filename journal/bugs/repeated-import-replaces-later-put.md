# A repeated import replaced a later put

**Found by** a model reviewer of [the fix for repeated imports](repeated-import-replaces-later-edit.md).

**Symptom.** An import with `--previous` assigned an order to Ben, and a put then to Cleo. The repeat of that import made Ben the value again.

**Cause.** A put drops the stamp `row`, and so does a patch by release 2bb644c. The row then counted as a new concurrent edit, with a later time.

**Fix.** A document may have lost that stamp if it has none, and does not build on the row's previous value. A leaf that no longer has its previous value then stays, unless the row has a higher rank, and the row's value is a conflict that cannot win.

**Rejected.**

- A search of the history. A pruned node has none.
- Every row yields to a changed leaf. Such a conflict stays one even if the winning edit is reverted, so a row that is known to be new keeps its time.

**Cost.** A first import that meets such a document loses the contested leaves, which it used to win. The number of conflicts is the same. A repeat still changes a leaf that the put has set to its previous value, and still wins with a conflict after a delete, or if its first run had nothing to change.

**Tests.** `repeated_import_replaces_later_put`, `TestRepeatedRowKeepsALaterPut`.
