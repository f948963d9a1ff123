# An offline patch brought back the first of many reverted puts

**Found by** a model reviewer of [the stamp `undone`](late-patch-of-other-origin-after-revert.md).

**Symptom.** The patch won whole, with the reverted members, if 8 to 64 or more reverted puts had followed its origin.

**Cause.** A revert reads and lists only that many origins.

**Fix.** The stamp `undone_times` has the range of the times of the others, after the restored version. A patch whose origin is in it merges with only its edits.

**Rejected.** Merging by time alone. The origin may be an offline put that nobody has reverted, whose members would vanish. So the version also stays a conflict as a whole, until a conditional patch resolves it.

**Cost.** 45 B in such documents, and that conflict.

**Later.** The range [hid an offline put](long-revert-hides-patched-offline-put.md), and [the patches before the unread puts were unknown](late-patch-revives-patch-before-many-reverted-puts.md).

**Tests.** `offline_patch_brings_back_first_of_many_reverted_puts`, `TestLatePatchOfTheFirstOfManyRevertedPutsChangesOnlyItsLeaves`.
