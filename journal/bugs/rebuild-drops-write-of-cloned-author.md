# A rebuild dropped the intact writes of a cloned author

**Found by** a model tester, from seed 702853 under [a discarded fix](block-of-clone-hides-destroyed-write.md). That seed itself is not traced.

**Symptom.** A pruned tablet has two unsent writes, and loses its index. Its pruned relay counts their dots for two blocks of a clone, and has purged a later tombstone.
The tablet becomes `current` without the first key, or without both, and has no unreplicated block. With its index it keeps both, as the [guarantees](../../docs/guarantees.md#after-a-clone-or-an-upgrade) say of an author that has at least as many blocks as its clone.
Without purges, a conflicting edit is dropped in the same way if the clone has overwritten its key over 16 times.

**Cause.** An author's hashes protect only versions that are live when it takes a state: `isOwnCountRefuted` and `trustsFloor` act in the installation, and `repeatMerged` removes the origin dot only of a live version.
After a rebuild, the writes above a hole cannot merge, so the state arrives first. `isAbsentSuperseded` then takes them for purged or for below the floor, since the context counts their dots, and never asks the journal.
So `MergeJournal` skips those blocks as duplicates. If the run's last block merges, which its hash permits, the whole run counts as merged. Any carrier of a skipped block is obsolete by the same count.

**Fix.** While the journal has unmerged runs, a count explains no absent version of a block of it that no relay has confirmed, if the journal refutes that count. Only a name does. The block then merges as a miscounted one, and `CarryUnverifiable` merges the journal before it carries.

**Other places.** A block that only a retired store still has is carried under the count, as before. That is not tested. The limit for a restarted author with fewer blocks than its clone remains.

**Cost.** An unconfirmed write from before the fork can return after a rebuild, if the clone has sent it and it has since been purged or overwritten over 16 times. An author that keeps its store [does the same](../fresh-seeds.md#a-cloned-author-revives-an-overwritten-edit).

**Failed attempt.** Carriers without an origin dot in `CarryJournal` fixed none of the three tests below, probably since their runs already counted as merged.

**Tests.** `rebuild_drops_unsent_write_of_cloned_author`, `TestPurgeRemovesNoUnsentWriteOfARebuiltClonedAuthor` and `TestJournalEditBelowTheFloorOfACloneIsCarried` fail without the fix.
`TestPurgeRemovesNoUnsentWriteOfARestartedClonedAuthor` and `TestJournalEditAboveTheFloorOfACloneIsCarried` leave the trigger out.
