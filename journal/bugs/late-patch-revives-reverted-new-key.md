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

A new block format, once no node runs 2bb644c, would allow a field in the tombstone.

**Tests.** `offline_patch_brings_back_reverted_new_key`, an expected failure.
