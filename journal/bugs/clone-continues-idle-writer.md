# Two clones continued one writer of a document

**Found by** the model of documents.

**Symptom.** Both copies of a cloned process patched one member, and a further patch followed. One edit vanished without a conflict.

**Cause.** The later copy's vector covers the other's edit; see [document-dots.md](../document-dots.md#cloned-processes). Keeping the last edit of each live version does not help once another patch follows.

**Fix.** A writer ends after 30 s without a patch of its document, while that has under 64 writers. Clones then draw different ones. No format changes.

**Rejected.** A writer per edit caps a document at 4,096 edits. A list of each writer's times has the same growth, and 2bb644c would drop it.

**Cost.** About 27 B per patch that follows a pause, up to 1.7 kB per document, and a new writer on the wire, which was measured earlier at 29.4 B per value against 23.3 B.
In layers, the patched orders of `TestSizesOfShapes` now take 188 B whole and 20.1 B as edits. Its limits, about 5% above the sizes, were 174 and 15.5 B, and are raised to match.

**Still open.** Both copies patch within 30 s of the last patch before the clone, or the document has 64 writers. [The times of recent edits](clone-hides-edit-behind-another-patch.md) later closed most of that.

**Tests.** `TestClonesOfAnIdleWriterKeepBothEditsBehindAnotherPatch`, `TestIdleWritersAreBounded`. No real process was cloned.
