# A patch by the fourth release dropped the undone origins

**Found by** a model reviewer of [the stamp `undone`](late-patch-of-other-origin-after-revert.md).

**Symptom.** A node of 2bb644c patched a restored document. A later offline patch of the reverted put then won whole on every node, with the reverted members.

**Cause.** That release drops the stamps that it does not know, so no live version named the reverted put any more.

**Fix.** The undone origins and their range of times are now markers in `dots`, such as `"_dagkv.undone.1799000000000.2745614148":[-1,1]`. The old release takes one for a member that was removed, and keeps it through its patches and merges. Newer ones make no member of it.

**Rejected.** Markers in `writers` or `times` survive too, but 2bb644c would take the document for patched, and refuse its next import.

**Other places.** That release still drops `replaced`, the author in `base` and the digests, so [a late patch of a replaced row](plain-import-hides-offline-patch.md) is a whole conflict after its patch.

**Cost.** 47 B per undone origin instead of 27. The earlier stamps `undone` and `undone_times` are still read. At first they were ignored, since no release had written them, and a reverted put then returned after an upgrade from such a build (`TestUndoneStampsOfEarlierBuildsAreRead`).

**Tests.** `fourth_release_patch_drops_undone_origins`, `TestUndoneMarkersAreNoMembers`.
