# An import saved the delete of a rename whose put it had skipped

**Found by** a model tester of imports. No release has it.

**Symptom.** `dagkv import` skipped a put whose key had been patched, and saved the later delete of the value's old key. The value then had neither key.

**Cause.** `skip_refused` treated the rows as independent. The stop at the first refusal had kept their order.

**Fix.** After a skipped put or patch, the import reports and skips each delete. A skipped delete blocks nothing, and a staged delete has the effect of its merge in any case.

**Other places.** A group is first planned while the previous one commits, so it is planned again if that one has skipped a value. A later put can still replace the old key, as in a swap of two values.

**Cost.** The deletes of a file wait until its refused rows are corrected or removed.

**Tests.** `cases/imports/import_deletes_after_skipped_line.py`, `TestImportSkipsDeletesAfterASkippedValue`.
