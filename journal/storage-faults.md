# The last lost writes of the storage

The [journal](own-blocks.md) and the [one recovery path](retirement.md) left eleven known issues that lost data, gave a wrong answer or admitted a revoked device, and a full disk could still strand a backlog.

## A count needs a hash

`Confirm` accepted any count up to the relays' highest confirmation. A peer with a clone's blocks then kept its confirmation after that relay was revoked.

| Option | Result |
|---|---|
| Verify every kept run with every peer | Up to 64 runs for each new peer. A peer with a clone's count for an old run would never confirm again, unless the whole run were carried. Not built. |
| Carry the whole run at each mismatch | Every restore of a disk image would repeat all live versions of that run, although a relay has them. Not built. |
| **Keep such a confirmation only while no other is lost** | One flag. Nothing changes until a confirmation is lowered, and the peer's next count then asks for carriers. |

A count of a block that the journal has removed now confirms nothing new. That made 13 of the 60 seeds of the model test count too many unreplicated blocks, because the model never returned blocks to the journal, as a store does.
Runs before the one that a peer is asked for are still not compared. A peer that lacks one of their blocks has merged a child on a count, which is the [limit after a clone](../docs/guarantees.md#after-a-clone-or-an-upgrade).

## The other decisions

| Problem | Choice | The option that lost |
|---|---|---|
| An unreadable segment was removed once the carriers of its run were confirmed. | The record lists it as held until it has been read and carried. | Keeping every unreadable segment blocks erasures for blocks that are confirmed. A rename needs the inode, which may be the bad sector. |
| Own blocks that were fetched back and staged had one copy. | A file for each such pack, written before the commit. | The journal numbers runs from their first block, so it would report the gap as lost writes. |
| A delete was carried without its unreadable author. | A later carrier may add the author. | Withholding the delete shows the deleted value for as long as the sector is bad. |
| A revoked tablet advised a wipe of writes that it held for others. | It never advises one, since no peer will tell it what the fleet has. | Making `--until-current` wait for a relay ends background syncs at a site, and in fleets without a relay. |
| A full node without a store could not upload. | It pushes its journal to one peer, whose counts confirm it. | A fetch starts from merged heads, and the node has none. |
| The marker files of revocations and of replaced directories. | They stay. | An upgrade must read both anyway, and an empty file needs no block where a control file is not allocated yet. |

The probe for a read outage now evicts the page on macOS, and opens the file without buffering on Windows. That code is only compiled for those systems, and has not run there.

## Wrong guesses

- The copies of staged blocks looked free. With 150 MiB staged on a disk of 400 MiB, they stopped the fetch (`drop_staged_fills_disk`). They now exist only while the space is ample.
- The copies could be removed with the rest of a retired store. A power loss after the removal of the index then carried blocks that were still staged, which the test of every I/O operation found at operation 102.
- A pushed pack could be ingested like a fetched one. But the relay then takes its sender to have that block and all its ancestors, and answered each of its fetches with no block.
- The upload looked independent of the contact rows. But the uploader's saved heads lack the pushed blocks, so a receiver that was then wiped served without them (`TestWipedReceiverOfAJournalAwaitsItsUploader`).
  A new incarnation after each upload would close that too, at one more entry per connection.

## The census

These are the faults of commit 47eee03 in the salvage, the confirmations, full disks, bad sectors and revocations. A limit is a row of the [storage faults](../docs/guarantees.md#storage-faults), and an open one is a [known issue](../docs/known-issues.md).

| Fault | Passing test, or state |
|---|---|
| A damaged index prevents a start on a full disk | `TestDamagedIndexPreventsNoStartOnAFullDisk`, `damaged_index_on_full_ext4_prevents_start` |
| A damaged pack loses own staged blocks | `TestDamagedPackLosesNoOwnStagedBlock` |
| An export before the catch-up lists superseded values | `TestSalvageOfADamagedIndexRevivesNoOverwrittenValue` |
| A kill before a delayed rebuild loses staged blocks | `TestKillBeforeADelayedRebuildKeepsStagedBlocks` |
| A rebuild reorders the outbox | `TestWithdrawalAfterARebuildIncludesAllWriters` |
| An unmerged retained version counts as purged | `TestPurgeOfAnotherKeyHidesNoValueOfARetiredIndex` |
| The values of a retained index are not salvaged | `TestValuesOfARetainedIndexAreSalvaged` |
| An index that does not open, or a low disk, strands a backlog | `unopened_index_strands_offline_backlog`, `rebuild_strands_offline_backlog`, `full_disk_strands_journal`, `TestFullDiskWithoutAStoreUploadsItsJournal` |
| Kept blocks get their second copy late | Carriers replace kept blocks, and are in the journal: `TestIndexThatDoesNotOpenKeepsTheWritesOfADrop` |
| A damaged log needs twice the size of the staged blocks | `TestRebuildOnAFullDiskKeepsOwnStagedBlocks` |
| `drop-staged` keeps an imported own write | `drop_staged_keeps_imported_writes` |
| A damaged pack header hides the last block | `TestStartTakesTheLastWritesFromTheJournal`, `TestDestroyedLastWriteIsReportedAfterAPowerLoss` |
| A reissue repeats pruned reissues | `TestResumedReissueSkipsPrunedReissuesAfterARebuild` |
| A kill during a rebuild leaves the node `recovering` | `TestKilledMergeOfAWholeLogStillProvesItWhole` |
| A pruned relay with an unreadable index refuses to start | `TestRelayReturnsToAPrunedStoreThatOpensAgain`. Open if it is the fleet's last node. |
| Repeated rebuilds are hours apart | The delay is deleted: `TestWritesStayUnreplicatedThroughRepeatedRebuilds` |
| A rebuild forgets the CIDs of own pruned blocks | `rebuild_forgets_pruned_own_block_ids` |
| A rebuild discards a download | Open; it costs only traffic. |
| A withdrawal omits pruned writes | `TestWithdrawalIncludesPrunedWritesAfterARebuild` |
| A withdrawal omits the writes of a clone or of the first two releases | `TestCountOfACloneEndsWithTheConfirmationThatItDependsOn`, `withdrawal_omits_second_release_writes` |
| `unreplicated_blocks` stays too high on a full disk | `TestFullNodeGetsItsWritesConfirmed`, `TestWithdrawalTakesEffectOnAFullDisk` |
| A failed write takes effect, on a full disk or one that refuses its erasure | It returns `outcome_unknown`: `TestWriteThatOnlyTheLogHasSavedHasAnUnknownOutcome`, `TestFailedWriteIsAbsentUnlessItsOutcomeIsUnknown` |
| The first prune needs a new file | `TestFirstPruneNeedsNoNewFile` |
| A killed store does not open on a full copy-on-write disk | `TestKilledStoreOpensOnADiskThatRefusesEveryWrite` |
| A full tablet misses deletions behind new values | Open. A state without the new values has a gap, so the tablet would have to give up its whole store, and it cannot learn yet whether the fleet's state fits. |
| A compaction needs 500 MiB; a released file counts as damage; staged blocks are fetched again | Open |
| A bad sector in a directory prevents a start | `TestStartReplacesAnUnreadableDirectory`, `bad_network_directory_prevents_start`. A limit for the data directory itself. |
| The scrub reads no second copies | `TestVerificationScrubAndBackupRestoreTheJournalFromTheLog` |
| Bad first pages pass for a read outage | `TestBadFirstPagesAreNoReadOutage` |
| A read outage passes for damage on macOS and Windows | See above. `TestReadOutageIsDetectedWithACachedFormatFile` runs on Linux. |
| A damaged node without a peer refuses backups | Open. `TestBackupRefusesADamagedLog` requires that refusal, so that a damaged archive replaces no good one. |
| A revocation that no write has saved, or with every copy destroyed | Limits: `TestRevocationThatNoWriteHasSavedIsNotConfirmed`, `TestTabletReportsRevocationsThatAreDestroyedInEveryCopy` |
| A revocation with two wrong characters | In a backup: `TestRelayRefusesARestoredRevocationWithTwoWrongCharacters`. A limit for the first two releases: `TestUpgradeWithoutAValidRevocationReportsThem` |
| A new CA revives a relay, after a missed revocation or an old backup | Open |
