# A rebuild drops the intact writes of a cloned author

**Open.** **Found by** a model tester, from seed 702853 under [a discarded fix](block-of-clone-hides-destroyed-write.md). That seed itself is not traced.

**Symptom.** A pruned tablet has two unsent writes, and loses its index. Its pruned relay counts their dots for two blocks of a clone, and has purged a later tombstone.
The tablet becomes `current` without the first key, or without both, and has no unreplicated block. With its index it keeps both, as the [guarantees](../../docs/guarantees.md#after-a-clone-or-an-upgrade) say of an author that has at least as many blocks as its clone.
Without purges, a conflicting edit is dropped in the same way if the clone has overwritten its key over 16 times.

**Cause.** An author's hashes protect only versions that are live when it takes a state: `isOwnCountRefuted` and `trustsFloor` act in the installation, and `repeatMerged` removes the origin dot only of a live version.
After a rebuild, the writes above a hole cannot merge, so the state arrives first. `isAbsentSuperseded` then takes them for purged or for below the floor, since the context counts their dots, and never asks the journal.
So `MergeJournal` skips those blocks as duplicates. If the run's last block merges, which its hash permits, the whole run counts as merged. Any carrier of a skipped block is obsolete by the same count.

**Failed attempt.** Carriers without an origin dot in `CarryJournal` fixed none of the three tests below, probably since their runs already counted as merged.

**Tests.** `rebuild_drops_unsent_write_of_cloned_author`, `TestKnownFaultPurgeRemovesAnUnsentWriteOfARebuiltClonedAuthor` and `TestKnownFaultJournalEditBelowTheFloorOfACloneIsDropped` are expected to fail.
`TestPurgeRemovesNoUnsentWriteOfARestartedClonedAuthor` and `TestJournalEditAboveTheFloorOfACloneIsCarried` leave the trigger out.
