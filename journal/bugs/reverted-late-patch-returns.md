# An offline patch brought back a reverted late patch

**Found by** a model reviewer of [the stamp `replaced`](plain-import-hides-offline-patch.md), with random imports, offline patches and reverts on real nodes.

**Symptom.** A faulty device's offline patch merged with a changed row, and was reverted. A tablet had taken the merge offline, and patched another member. The reverted edit was the value again, and the row's a conflict.

**Cause.** The revert skipped the selected patch, since it had another origin, and wrote the row again with that patch marked as seen. The tablet's version had seen the row's leaf replaced. So each side had replaced the other's only entry, which the merge takes for a cloned writer, and it kept both.

**Fix.** The revert merges a selected late patch, and undoes it like a patch of the row itself. The restored leaf then has a new dot.

**Other places.** A late patch of an undone put had the same fault, and takes the same path.

**Cost.** The document counts as patched afterwards, as after any revert of a patch, so a changed row needs `--previous`. The revert reads the object that the patch built on, and reports `pruned` without it.

**Tests.** `offline_patch_brings_back_reverted_late_patch`, `TestOfflinePatchOfAMergeKeepsItsLatePatchReverted`.
