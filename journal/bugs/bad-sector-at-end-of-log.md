# A bad sector at the end of the log stopped a node

**Found by.** A model tester of the storage core, with ext4 on a block device that fails the reads of one page.

**Symptoms.** A running tablet answered every put with 507, and merged nothing, until a restart. After a restart without a peer it had all its blocks, but stayed `recovering`.

**Causes.** An append writes part of a page, so the kernel reads that page first, and the write fails with `EIO`. Each later commit retried the same offset.
A start restored the records in the page from their copies. It then read the frame after the last record, which does not exist and has no copy, and took every unreadable frame for damage.

**Fix.** After `EIO` from a write, `Store.commit` syncs the earlier commits, erases the tail as after a failed fsync, and starts a new segment. A segment without records is not
replaced, so a dead disk causes one new file. A replay ends at an unreadable frame only if `wasNeverDurable` has a proof. A visible record has a copy at the next offset of its extent,
or follows an extent frame that has a copy, or is below the seal. All three locations must be readable, and have zeros or a seal that ends earlier. Anything else is still damage.

**Rejected.** Writing the whole page would remap the sector, but would destroy any record in it that has no copy, even if the error is transient.
Treating the failure as a failed fsync would replay the log, and fail the commits in progress. `isTornTail` is no proof here, since it takes an unreadable seal for an absent one.

**Failed attempt.** The first version left the new segment to the next commit. A restart before that commit salvaged the log if the failed record began in a readable page.

**Cost.** The write that meets the sector still fails. The records in that page have one instance until their checkpoint, and each start until then retries its reads for 10 s.

**Tests.** `TestWritesContinueAfterABadPageAtTheEndOfTheLog`, `TestOneBadPageOfTheLastSegmentCausesNoSalvage`, `TestWriteIntoABadPageCausesNoSalvageAtTheNextStart`, `TestFailingWritesStartOnlyOneSegment`,
and the cases `bad_last_page_stops_running_node` and `bad_last_page_blocks_offline_tablet`. `TestBadPagesNeverHideAVisibleRecord` checks the proof with two bad pages.
