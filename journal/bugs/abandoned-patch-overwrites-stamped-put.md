# An abandoned patch overwrote a put that had kept its stamps

**Found by** a model that read [the guard of delayed patches](abandoned-patch-overwrites.md), as a lead.

**Symptom.** A patch was delayed for over 1 s. Meanwhile another node put or imported the document with its `_dagkv` member. The patch then replaced a member of that newer value.

**Cause.** The guard took the time of a put from the document's origin. A value with stamps keeps its old origin.

**Fix.** If a live version is newer than the guard allows, the patch reads the key's history back to the end of its grace period. A version there counts as a patch only if it has a stamp of its own block's time
that the stored versions which it supersedes lack. Any other version, such as a put, a revert or one whose block is not stored, makes the guard refuse the patch.

**Rejected.** Comparing the live version's time with its stamps misses a put that a patch of another member has followed. Comparing the member's value with that at the start misses a put of the same value.

**Cost.** A delayed HTTP patch reads each newer version and those that it supersedes. It also gets 503 if a newer patch of another member has arrived in a snapshot.

**Tests.** `TestDelayedRemotePatchDoesNotReplaceAPutThatKeptItsStamps`, `cases/abandoned_writes/abandoned_patch_overwrites_stamped_import.py`.
