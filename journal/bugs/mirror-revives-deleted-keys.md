# The documented start of a mirror revived deleted keys

**Found by** a model tester of the change feed and reverts.

**Symptom.** A mirror took a cursor with `since=now` and scanned, as the manual said. Offline edits that had lost to earlier deletes then became its values for good.

**Cause.** A scan omits tombstones, and the feed also has losing edits. The procedure was wrong.

**Fix.** The procedure starts with the feed from its beginning, with `gaps=true`, which includes every live tombstone on any node.

**Open: a program that keeps the old procedure is still wrong, and no server can correct it.** Take two programs of release caf0db8. Both request `since=now` after a delete,
and resume with that cursor after an older edit of the key has arrived. One is the mirror. The other acts once on each later write, for example by sending a notice.
Their feed requests are the same bytes, and the mirror's scan may go to another node, so both get the same lines. The second needs exactly the edit, unchanged.
The mirror then holds the edit, unless its scan had the tombstone, and a scan promises to omit tombstones.

| Attempt | Result |
|---|---|
| Repeat the tombstone after an edit that has lost to it | Built. The mirror is right, and every other consumer processes the delete twice: `TestChangeFeedDoesNotRepeatTheTombstoneOfALosingEdit` fails. |
| Repeat it only for cursors that began with `since=now` | Not built. The second program is such a consumer, and the cursors that are already saved have no mark. |
| Send the tombstone as a `merged` line | Not built. That release has no such lines, so its second program takes the operation for a write. |
| Give the winner's version in a new field | Not built. An unchanged program ignores the field, and a changed one can use the new procedure. |
| Write a new tombstone when a losing edit arrives | Not built. It would win over a concurrent edit that is later than the real delete. |

**Cost.** A mirror's start reads the stored history instead of the state. Mirrors that started with a scan must start again.

**Tests.** `TestDocumentedMirrorKeepsADeletedKeyDeleted`, and `cases/feeds/feed_mirror_revives_deleted_order.py` on a complete relay, a pruned relay and a tablet with a snapshot.
`cases/feeds/scanned_mirror_revives_deleted_order.py` has the old procedure, and is expected to fail.
