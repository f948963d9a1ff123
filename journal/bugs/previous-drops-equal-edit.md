# A form's edit is dropped if the leaf has an entry with its value

**Found by** a model tester of the clients.

**Symptom.** "completed" with rank 3 was not stored, since an import had set that text without a rank, and an offline edit of rank 2 then won. An old conflict with an equal value also suppressed the latest edit.

**Cause.** The rule that makes a repeated import harmless compared only values, and applied to every patch with `previous`.

**Fix.** Only an import skips a concurrent edit, and only for an entry of at least its rank. Any other patch adds its entry, and removes the lesser ones with that value, so retries do not grow the leaf.

**Cost.** A form that is sent again counts as a later edit, like any other patch.

**Tests.** `cases/documents/previous_drops_edit_that_equals_other_entry.py`; the random histories use both rules.
