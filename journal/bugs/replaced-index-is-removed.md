# A start removed an intact index that had the only copy of values

**Found by** a model tester who tried to break [the replacement of unreadable directories](unreadable-directory-prevents-start.md).

**Symptom.** One start of a sole, pruned relay could not read the entries of `index/`. The next start could, and removed that directory.
In a second script, one bad inode of `network/peers.json` kept a relay from starting.

**Cause.** The index counted as derived content, which it is only while the log has all blocks. The probe of a directory also counted the inodes of its files.

**Fix.** A node that has recorded a hole refuses to start instead of replacing its index. A directory that is not replaced is refused only for its own entries.

**Rejected.** Keeping the old index beside its replacement preserves the bytes, but no start would read them again.

**Cost.** A pruned tablet with a bad sector in those entries needs an operator before it uploads its unsent writes.

**Tests.** `TestUnreadableIndexOfAPrunedStoreIsKept`, `TestUnreadableInodeDoesNotRefuseARetainedDirectory`, `cases/damage/intact_replaced_index_is_removed.py`, `cases/damage/bad_address_inode_stops_relay.py`.
