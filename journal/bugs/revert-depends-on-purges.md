# A revert gave another result after a purge

**Found by** a model tester of the fixes to reverts, who compared fleets with and without purges.

**Symptoms.**

- An offline patch that was later than a faulty delete arrived after the purge. The revert reported `edited`, and a patch that the delete had superseded stayed lost.
- A relay that had pruned a faulty delete and its purge restored an older offline edit. A relay with all history then reported `edited`.

**Cause.** No write names a purged tombstone, so the revert guessed from the order of versions whether a write had seen it. And it considered an unstored purge only if the walk found no certain value.
[Two](revert-skips-purged-delete.md) [earlier](pruned-revert-deletes-recreated-key.md) fixes had each corrected one outcome of those guesses.

**Fix.** One rule: a revert acts as if no selected tombstone had been purged. A write would then have superseded the tombstone exactly if its block descends from the purge.
The pass that lists the keys also computes that ancestry, as one bit mask per group of blocks. If a hole may hold a purge of a selected tombstone, or a write that follows one, the key is `pruned` before any walk.

**Rejected.** A search of the ancestors for each write, and one bitmap of descendants for each purge: both multiply the length of the log by the number of purges.

**Differences that remain.** The outcome is `unchanged` where a fleet without purges rewrites the winner only to supersede the tombstone.
And a purged tombstone that is *not* selected no longer beats an older late edit, as for any read.

**Limit.** The write of an earlier revert, of another author, counts as superseding a purged tombstone that it would have kept as a conflict. That key is `edited`.

**Cost.** A node that may have pruned a purge skips every key, unless it stores a later block that the author wrote before `--since`. Before, it skipped only the keys without an earlier value.
Each block after the first purge of a listed key costs a lookup of its parents' positions, and two bitmap entries. The time was not measured.

**Tests.** `TestRevertIsIndependentOfPurges` makes the same random writes in two fleets, with a faulty clock that is slow, correct or fast, and compares a node without purges, one with purges, and a pruned one.
It failed for 10 of 12 seeds before the fix, and passed for 240 seeds of 300 keys after it; it keeps 6. Its pruned node has no hole in the middle of the log.
`cases/reverts/pruned_revert_restores_older_offline_edit.py`, `cases/reverts/revert_skips_purged_delete_with_newer_offline_edit.py`.
