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
| Reverts delete under a writer with a reserved bit pattern | Built, and undone. The case passes, but it [loses data](#the-marked-writer). |

## The marked writer

Every replica keeps a version's dot. So the revert deleted under a writer with a reserved bit and 16 bits of the reverted author's digest. Beside such a tombstone, a read dropped the unpatched members of an older put of that author.

The mark does not say which of that author's puts were undone. In the measurement, a relay put a good order, deleted it, and put a bad one, and only the last was reverted. An offline tablet patched the good order.
Without the mark, the read had that order whole, and the delete as a conflict. With it, the technician was missing, and after the tablet's next patch no live version had that member. So the fix turns a wrong answer into lost data.

The time of `--since` would separate the two puts. It takes 41 bits, and a writer has 40 random ones, which must keep it unique. Each change of writer also adds an entry to every context.

A new block format, once no node runs 2bb644c, would allow a field in the tombstone.

**Tests.** `offline_patch_brings_back_reverted_new_key`, an expected failure.
