# Late patches merged with a revert only if they built on the last reverted put

**Found by** a review of the fix in [revert-starts-new-document.md](revert-starts-new-document.md).

**Symptom.** After the revert of a put, an offline completion of the restored order was a whole conflict. An offline patch of an earlier reverted put brought that put back.

**Cause.** A version has one origin. The revert took that of the last reverted put, so patches of every other origin won or lost whole.

**Fix.** The revert keeps the origin of the restored object, and lists the reverted puts and deletes in the stamp `undone`, which later patches copy. A merge takes from a patch of such an origin only its edits.
They replace the leaves of the restored put, unless those have a higher rank. The vector covers the reverted patches of those origins. This replaces the rebase and the second run.

**Failed attempt.** Reading the last 64 selected puts of each key took over 60 s for the 2,000 keys of `revert_of_runaway_device_hangs.py`. It now reads 8 per key, and 4,096 more in total.

**Rejected.** Origins from the times of versions alone need no read, but would hide a concurrent put of the same millisecond.

**Other places.** A later revert merges such patches too, so that it can undo them, and does not take them for edits of the patch that merged them.

**Cost.** About 27 B per undone origin in each later version. A node of 2bb644c reads such versions as it always did, so until its upgrade it shows a late patch of a reverted put whole, where newer nodes merge it. Its patches [keep the list](fourth-release-drops-undone-origins.md).

**Still open.** A late patch wins whole if it has stamps of 47eee03, or if the revert has deleted the key or restored something other than a UTF-8 object. Those values have no room for stamps.

**Tests.** `cases/reverts/reverted_put_hides_offline_completion.py`, `offline_patch_brings_back_earlier_reverted_put.py`, `RunRevertHistory`, `TestLatePatchOfAnUndonePutChangesOnlyItsLeaves`, `TestLatePatchOfAnUndonePutReplacesTheRestoredLeaves`.
