# A row after a revert let the reverted put return

**Found by** a model reviewer of [the stamp `replaced`](plain-import-hides-offline-patch.md), with random imports, offline patches and reverts on real nodes.

**Symptom.** A wrong spreadsheet was imported and reverted, and a corrected one imported. A tablet that had taken the wrong row offline completed the order. The wrong row won whole. An earlier patch was only a conflict.

**Cause.** The corrected row named the restored object as replaced, and dropped the origins that the revert had undone. If the revert had also undone patches of those, the row had no stamps at all.

**Fix.** The undone origins follow the restored one in `replaced`, without changed members of their own. The reverted patches are a third element of that entry, and enter the version vector when a late patch merges. In `writers` they would make the row count as patched.

**Still open.** A put, or a line of operations, reads no earlier value, so it drops the undone origins too: `put_after_revert_lets_patch_bring_back_reverted_put`. To keep them, each put would have to read its key, and store stamps in a value that the caller expects byte for byte. That was not built. A row also drops the range of times of a long revert.

**Cost.** Reverted puts count towards the 8 replaced origins. About 30 B for each, and for each writer of a reverted patch.

**Tests.** `corrected_import_brings_back_reverted_row`, `TestRowAfterARevertMergesWithPatchesOfTheRevertedPut`.
