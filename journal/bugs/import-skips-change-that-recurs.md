# An import skipped a change that had recurred

**Found by** a model reviewer of [the fix for repeated imports](repeated-import-replaces-later-edit.md).

**Symptom.** Tuesday's file assigned an order to Ben, and a dispatcher gave it back to Ana. Thursday's file assigned it to Ben again. The import succeeded, and the order stayed with Ana, without a conflict.

**Cause.** Wednesday's row, from Ben to Ana, had nothing to change, so the stamp `row` was still Tuesday's. Thursday's row equalled that.

**Fix.** A row with that digest is skipped only if one of the leaves that it changes no longer has its previous value.

**Rejected.** Wednesday's row could write a version that only replaces the stamp. Each row that merely echoes a patch would then be a write, which could win against an offline put or delete.

**Other places.** If a further patch has assigned the order to Cleo, Thursday's row is still skipped, where release 2bb644c left a conflict. The document is then the same as before a true repeat. Only a write for Wednesday's row, or a conflict for every repeat, would keep it.

**Cost.** A true repeat is applied again if patches have set all its leaves back, as in release 2bb644c. No node can tell it from a new change.

**Tests.** `import_skips_change_that_recurs`, `TestRowIsAppliedAgainOnceAllItsLeavesHaveTheirPreviousValues`; `import_skips_recurring_change_after_patch` is an expected failure.
