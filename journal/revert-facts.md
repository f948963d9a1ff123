# What a revert knows about times and purges

**Raised times.** The first two releases raised a block's time above a version that it superseded, so such a block may precede `--since`. No block named its release.
A revert therefore skipped any write that followed its predecessor by exactly 1 ms, and took a writer's hour as a sign of a reissue. The store drew extra writers to keep that sign true. Three known faults came from those guesses.

Carriers keep the time, the dot and the superseded versions of the original, so the hours go. One bit of the writer now says that its block times are those of its clock, so no write of this release is ambiguous.
It costs one byte per stored pack and per connection, in the first writer's hour. A field in the block would cost a column in every pack, and a list of upgrade times cannot work, since devices upgrade months apart.

For older writers, a block is ambiguous if it is 1 ms after a superseded version, within 60 s of `--since`. Treating that whole minute as ambiguous would need no guess at all,
but `upgraded_revert_undoes_writes_before_since` shows that operators revert from just before a faulty write. What remains is a raised block that an earlier release has reissued without its superseded versions.

**A pruned purge** made a revert skip every key. Two stored facts narrow that: the time limit of all merged purges, and the markers, which name the purged keys until they are collected.
With a retention of weeks and a `--since` of hours, no selected delete can be purged. After the collection, an old version of any key may have been purged, and the revert still reports `pruned` where its result depends on one.

**A revert after another revert.** Without a purge, the first revert keeps a losing tombstone as a conflict. After the purge its write looks like an edit of the deleted key, so the second revert said `edited`.
The value is the same either way. Marking reverts in the block would change its format for a label, so the revert instead says `unchanged` if the winner repeats a version that had won against the tombstone.
