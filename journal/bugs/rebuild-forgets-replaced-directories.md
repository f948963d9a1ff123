# After a rebuild, an erasure skipped a replaced `partial/` or `edits/`

**Found by** a model that read the code. Only a Go test has shown it.

**Symptom.** After a rebuild of the index, an erasure left the files of such a directory, and reported nothing. Without a rebuild, `erasure_overdue` stayed until the next erasure, also when the directory was readable again or deleted.

**Cause.** `Rebuild` makes a new store, which had neither the names of the caller's directories nor the result of the last erasure. `RetryErasure` only read that result.

**Fix.** The new store inherits both, and `RetryErasure` repeats a failed removal.

**Cost.** While a removal fails, each step of the erasure's maintenance reads the bad directory again.

**Tests.** `TestErasureOfAReplacedDirectoryContinuesAfterARebuild`.
