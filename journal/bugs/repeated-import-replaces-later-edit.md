# A repeated import replaced a later edit

**Found by** a model tester.

**Symptom.** An import with `--previous` assigned an order to Ben, and a dispatcher then to Cleo. The repeat of that import made Ben the value again.

**Cause.** The leaf differed from the previous value, so the row counted as a new concurrent edit, with a later time. The document had no trace of its first application.

**Fix.** The stamp `row` has a digest of the last imported row with a previous value, and patches copy it. An equal row replaces no later edit. It is a conflict, [since its change may have recurred](import-skips-change-that-recurs.md).

**Other places.** Any other imported edit of the document replaces the stamp, and a revert restores it, so the row can be applied again after those.

**Cost.** Up to 39 B per document. A row that is sent again on purpose, over a third value and with no other import of its key between, needs `overwrite`.

**Later.** [A repeat after a put](repeated-import-replaces-later-put.md), or after a patch by 2bb644c, finds no stamp.

**Tests.** `repeated_import_replaces_later_edit`, `TestRepeatedRowKeepsALaterEdit`, `TestRevertedRowCanBeImportedAgain`.
