# An import skipped a change that had recurred

**Found by** a model reviewer of [the fix for repeated imports](repeated-import-replaces-later-edit.md).

**Symptom.** Tuesday's file assigned an order to Ben, and a dispatcher gave it back to Ana, or after that to Cleo. Thursday's file assigned it to Ben again. The import succeeded, and Ben was neither the value nor a conflict.

**Cause.** Wednesday's row, from Ben to Ana, had nothing to change, so the stamp `row` was still Tuesday's. Thursday's row equalled that, and was skipped as a repeat.

**Fix.** No row is skipped for its digest. If all leaves that it changes have their previous values, it is applied. Otherwise each of its edits is stored as a conflict that cannot win, so a true repeat changes no value, and a recurred change is reported.

**Rejected.**

- A digest of both files. Thursday's two files can equal Tuesday's byte for byte.
- Wednesday's row could write a version that only replaces the stamp. That could win against an offline put or delete, and there is no such row if the previous file is an export.

**Other places.** [A repeat after a put](repeated-import-replaces-later-put.md).

**Cost.** A true repeat writes one version, with a conflict for each leaf that somebody has edited since. Release 2bb644c left as many, and let the row win. A further repeat writes nothing.
A true repeat is applied again if patches have set all its leaves back. No node can tell it from a new change.

**Tests.** `import_skips_change_that_recurs`, `import_skips_recurring_change_after_patch`, `TestRepeatedRowKeepsALaterEdit`, `TestRowIsAppliedAgainOnceAllItsLeavesHaveTheirPreviousValues`.
