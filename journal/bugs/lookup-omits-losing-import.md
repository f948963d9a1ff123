# The lookup of a record omits an import that has lost

**Found by** a model tester who used the product as an operator.

**Symptom.** An import with `--previous` cancelled a completed order, and lost. The lookup showed the conflict without an author, and the import as an edit without changes.

**Cause.** It compared only visible leaves, and such an edit is a conflict in its own version.

**Fix.** The history lists the conflicts that have the dot of a version's own patch, with `is_conflict`, and they give the conflict its author.

**Cost.** One more parse of each listed version that has conflicts.

**Tests.** `cases/status/lookup_omits_losing_import.py`.
