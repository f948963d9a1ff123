# An offline patch brings back a put whose revert has deleted the key

**Found by** a model reviewer of [the stamp `undone`](late-patch-of-other-origin-after-revert.md). It is open.

**Symptom.** A put creates an order, and its revert deletes it. A later offline patch of that put wins whole, with the reverted members.

**Cause.** A tombstone has no room for stamps, so a read cannot tell a revert's from any other, against which a late patch must stay whole.

| Attempt | Result |
|---|---|
| The revert writes an empty document with `undone`, and then a tombstone that keeps it as a loser. | Built, and undone. The case passes. But every key that a revert deletes then has a conflict and a second version, and the feed has a put of `{}` that nobody has made. Nodes of 2bb644c could not hide those. |
| A value or a further field in the tombstone | Not built. 2bb644c refuses such a block. |
| A mark in the superseded versions, or in an ancestor | Not built. A pruned node has neither, so nodes would read different values. |
| The reverting node writes a correction when the patch arrives | Not built. It needs a durable list of the keys, and the put shows until then. |
| A mark in the tombstone's author, which pruned nodes keep | Not built. A node finds its own unsent and staged writes by their author, so those of a revert could be lost. |
| A tombstone dated at a fixed distance after the reverted put | Not built. Its age could get it purged at once, and an ordinary delete can have that time. |
| Reverts delete under a writer with a reserved bit pattern | Untried. Every replica keeps a version's dot, and 2bb644c accepts any writer. Each change of writer adds one to every context, and the mark does not say which puts were undone, so the patch would also stay a whole conflict. |

A new block format, once no node runs 2bb644c, would allow a field in the tombstone.

**Tests.** `offline_patch_brings_back_reverted_new_key`, an expected failure.
