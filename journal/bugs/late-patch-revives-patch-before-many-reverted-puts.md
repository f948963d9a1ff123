# An offline patch brought back a patch that many reverted puts had followed

**Found by** a model reviewer of [the stamp `undone_times`](late-patch-of-first-of-many-reverted-puts.md).

**Symptom.** A bad patch and 70 bad puts of one key were reverted. An offline patch that built on the bad one brought back its edits.

**Cause.** A revert read only the last 8 to 64 selected puts of a key, so it never saw the patch, and did not undo it.

**Fix.** The pass that lists the keys also decodes the values of the selected blocks, and records each key's earliest patch. The walk of that key continues to that time, whatever its limits.

**Cost.** One sequential decoding of the selected packs: a revert of 400,000 puts took 7.1 s instead of 6.1, in one run each on a busy machine. A key with a selected patch costs a read for each later selected put, as it already did for each patch.

**Tests.** `offline_patch_brings_back_patch_before_many_reverted_puts`, `TestLatePatchOfARevertedPatchBeforeManyPutsChangesOnlyItsLeaves`.
