# The documented start of a mirror revived deleted keys

**Found by** a model tester of the change feed and reverts.

**Symptom.** A mirror took a cursor with `since=now` and scanned, as the manual said. Offline edits that had lost to earlier deletes then became its values for good.

**Cause.** A scan omits tombstones, and the feed also has losing edits. The procedure was wrong.

**Fix.** The procedure starts with the feed from its beginning, with `gaps=true`, which includes every live tombstone on any node.

**Rejected.** No change of the server can correct a mirror of the old procedure: the feed would have to omit losing edits or repeat tombstones, and it promises each write once.

**Cost.** A mirror's start reads the stored history instead of the state. Mirrors that started with a scan must start again.

**Tests.** `TestDocumentedMirrorKeepsADeletedKeyDeleted`, `cases/feed_mirror_revives_deleted_order.py`.
