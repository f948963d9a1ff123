# An abandoned patch overwrote a put of a recently patched value

**Found by** a model tester of [the search for newer puts](abandoned-patch-overwrites-stamped-put.md).

**Symptom.** A patch was delayed for over 1 s. Its client patched a draft on another node, and put the draft's value at the first key. The delayed patch then replaced a member of that value.

**Cause.** A block does not say whether an operation was a patch. The guard accepted any version with a new stamp from 0.5 s before its block or later.

**Fix.** The guard merges the versions that a version supersedes, as a patch would. The version counts as a patch only if it has their origin and all their members,
and each changed member has exactly the stamp that a patch at the block's time gives it. One such stamp must be at most 0.5 s after the block.

**Rejected.** A flag in the block would change the format, and earlier releases would not set it.

**Limit.** A put whose block equals that of a patch, with stamps exact to the millisecond, counts as that patch. The members that it has changed are still protected.

**Cost.** A delayed patch also gets 503 after a newer patch of another member if that superseded a version which is not stored, was in a batch that was dated after its start,
or has only stamps over 0.5 s ahead.

**Tests.** `TestDelayedRemotePatchDoesNotReplaceAPutThatKeptItsStamps`, `cases/abandoned_writes/abandoned_patch_overwrites_copied_document.py`.
