# An import did not create a key whose value equalled `previous`

**Found by** a model tester of the clients.

**Symptom.** The line counted as imported, and the key stayed absent. A batch created it.

**Cause.** The row was skipped before its key was read.

**Fix.** It is skipped only if the key has a version.

**Other places.** A tombstone counts as one, since an unchanged row must not undo a delete.

**Cost.** One read for such a row.

**Tests.** `cases/imports/import_omits_absent_key_with_equal_previous.py`.
