# An import ignored `dry_run` beside "operations"

**Found by** a model tester of the command line.

**Symptom.** `dagkv import --format json` overwrote a key from `{"operations": [...], "dry_run": true}`, or with `"if_absent": true` in that place, and exited with 0. `dagkv batch` refuses the same file.

**Cause.** The import skipped every other member of the object, as it must for the dumps of databases.

**Fix.** Both use one check of those members. The member may follow the array, so the import retains an object's operations until its end or the next read of the input, which takes as many bytes as the largest batch. Failing after they are written was rejected: the key would still be overwritten.

**Failed attempt.** Retaining them until the end in any case failed `TestIdleInputDelaysNoConvertedRecord`: an idle pipe must delay no record.

**Cost and limits.** The command holds up to two such bodies in memory. An object that takes several reads, as from a slow pipe, fails at such a member and says that the earlier records were saved.

**Tests.** `TestImportOfARefusedBatchWritesNothing`, `cases/imports/import_ignores_envelope_conditions.py`.
