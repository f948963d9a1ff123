# The history of a key ended early without a truncated version

**Found by** a model tester, on real processes. The variants with purges were found while fixing it.

**Symptom.** After a prune between two mobile pages, or during `GET /v1/history`, the history ended normally after 10, or 1, of 40 versions, and none was truncated (2 of 2 runs).
A key that was written again after a purge also seemed complete on a node that lacked the purge or the delete.

**Cause.** `Truncated` was computed when the superseding version was read, and a pending version without content was later dropped silently. `start_after` filtered out the versions that had the flag by then.
No version names a purged tombstone, so none got the flag for it.

**Fix.** Only stored versions become pending, so the walk knows which version is its last, and that a pending one without content was pruned meanwhile. That, a truncated version before `start_after`,
and a hole before a purge are unreported gaps. The last version is then truncated. If none is left, the history fails with `ErrCursorExpired`.

**Rejected, not built.** A placeholder line for the missing version: clients would read it as an empty value. An error for every gap before `start_after`: the pages of a concurrent, stored branch could never be read.

**Cost.** A page after the last line of a truncated history gets 410 instead of no lines, since `start_after` does not say whether the client has seen the flag.
On a node that lacks blocks from before a purge, the last version of every history is truncated.

**Tests.** `TestHistoryFailsAfterAPruneDuringIt`, `TestHistoryPagesContinueAfterATruncatedVersion`, `TestHistoryReportsAnUnstoredPurge`, `cases/feeds/paged_history_ends_without_truncated.py`.
