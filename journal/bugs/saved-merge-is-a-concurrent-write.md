# A saved merge was concurrent with writes that had seen all of it

**Found by** a model reviewer of the [fix](merged-patch-keeps-removed-member.md) that writes the merge of concurrent patches under a retention age.

**Symptom.**

1. A tablet corrected its own edit, and the earlier text became a conflict.
2. An offline tablet, on which nobody wrote, brought back a document that the fleet had deleted and purged.
3. An offline delete left the deleted document as a conflict. With a clock an hour behind, 8 and 13 of 24 documents became the value again.

**Cause.** A saved merge is a new version, so a write that has seen its inputs does not supersede it.

1. The merge of an earlier merge and one patch named that patch as its last edit. The writer's next patch covered that edit without superseding the version, which is how a merge detects a cloned writer.
2. The tablet saved merges of versions that the relays had superseded.
3. The relay cannot know of the delete. A slow clock dates that 1 ms after the winner, as the merge is.

**First fix.** A saved merge names no last edit. A node saves merges only while it is current, and a tablet only with a route to a relay. The only relay also does without a peer, as for attachments.

**What remained.** The third symptom. A put or delete of several versions could be dated 2 ms after the winner, but the fourth release would not do so, and the conflict would remain. Removing that needs a version which ends with its inputs, and the store has none. An import also takes a merge that is saved after its ticket for the write of a slow clock, and keeps what it replaces as a conflict.

**Fix.** Nodes write no merges, and report the replaced members instead. A deleted document that returns, or that stays whole as a conflict past the age, is worse than one member whose delay is reported.

**Tests.** The cases `offline_merge_revives_purged_key`, `saved_merge_conflicts_with_offline_delete`, `saved_merge_conflicts_with_import` and `saved_merge_defeats_delete_of_slow_clock`. The case of the first symptom awaited a saved merge, and is removed with them.
