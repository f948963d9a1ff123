# The open file limit counted as damage

**Found by.** A model tester of the storage core.

**Symptom.** A relay at its open file limit gave up intact history that no peer could send again.

**Cause.** The log reader put a pack in the damaged set after any error, including EMFILE.

**Fix.** Errors that say nothing about the bytes (`fileutil.IsInconclusive`) only fail the call.

**Also checked.** The case already passed before this change, but the cause was still in the reader, as the Go test showed. The repack and
the copy files use the same function.

**Cost.** None.

**Tests.** `TestOpenFileLimitIsNotDamage`, `cases/damage/open_file_limit_discards_history.py`.
