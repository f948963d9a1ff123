# A deleted value outlasted its erasure in a replaced directory

**Found by** a model tester who tried to break [the replacement of unreadable directories](unreadable-directory-prevents-start.md).

**Symptom.** A replaced `index/` became readable again, and kept a deleted value past `--retention-age`, without `erasure_overdue`.

**Cause.** Only a start removed such a directory, and the erasure did not know of it.

**Fix.** Each erasure removes the replaced directories. If that fails, or replaced copy files await their salvage, it counts as incomplete until a later one succeeds.

**Cost.** Seven lookups for each erasure.

**Tests.** `TestErasureRemovesOrReportsAReplacedDirectory`. The tester's script needs a pruned node that replaces its index, which [no longer happens](replaced-index-is-removed.md) without an operator.
`cases/erasure/replaced_directory_outlasts_erasure.py` is that script with the operator's step.
