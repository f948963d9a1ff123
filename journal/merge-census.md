# The faults of forks, format 1, earlier builds and purges

47eee03 listed 29 known faults of these four mechanisms, and the inflated context. Each row names the test that covers one today, or its limit in [the guarantees](../docs/guarantees.md).
A model matched them by reading the tests' names and comments and the commits that replaced them. Test names omit `TestKnownFault` in the first column.

| Fault at 47eee03 | Today |
|---|---|
| Unreplicated writes of format 1 are undercounted after a rebuild | `upgrade_with_rebuild_counts_unsent_writes` |
| A staged format 1 or forked block never merges after a snapshot | `TestStagedFormat1BlocksWaitForTheirAncestorInAPrunedStore`, `snapshot_strands_kept_format_1_blocks` |
| A destroyed last format 1 write is not reported | `destroyed_format_1_write_is_not_reported`; a limit if the damage precedes the upgrade |
| False `lost_writes` for the last format 1 write | `delivered_format_1_write_is_reported_lost` |
| `export --staged` lists merged format 1 writes | `export_lists_kept_blocks_of_snapshot` |
| `EqualDigestsHideFalseConflictsAfterFinishUpgrade` | The command is gone. `upgrade_leaves_false_conflict_on_relays`; a limit while no node in reach has the superseding write |
| `FinishUpgradeCountsABlockTwice` | The command is gone. `upgrade_inflates_count_and_blocks_wiped_tablet` |
| `MergedFormat1BlockCountsAsMissing` | `TestOldFormat1ParentNeedsNoStateMerge`, `TestBranchWithAFilledFormat1ParentMerges` |
| `OverwrittenLastFormat1WriteIsReissued` | `TestFormat1OrphansReviveNoOverwrittenValue` |
| `upgrade_needs_relay` | No merge is refused: `upgrade_revives_versions_on_superset_tablet` |
| `after_misses_own_format_1_block` | Still a known issue. The first release deleted that block's ID, so only a peer can identify it. |
| `UpgradeRepeatsFormat1Blocks` | The scenario `upgrade`, with at most 1.02 copies of each block |
| `WipeOfAnEarlierPeerIsNotNoticed`, `FifthGatewayRestartBehindAnEarlierRelease`, `RelayWaitDoesNotCrossAnEarlierTablet` | No earlier build connects: `TestPeerWithAnotherRevisionIsRefused`, `outdated_tablet_is_named_and_keeps_its_writes` |
| `SecondBackupForgetsTheWritersOfTheSecondRelease` | A higher count marks no fork: `released_backup_marks_false_fork` |
| `scanned_mirror_revives_deleted_order` | Deleted. It followed the documents of an untagged build. |
| `CollectedPurgeHidesAnEarlierFork` | `TestCollectedPurgeOfARelayWithAllHistoryRemovesNoMiscountedWrite`, `TestUnsharedPurgeHidesNoFork`; [a limit](collected-purges.md#the-limit) otherwise |
| `WriteIsLostUnderAHiddenFork` | `TestNoWriteIsLostUnderAHiddenFork` |
| `HiddenForkShowsAWriteWithoutItsAncestor`, `NodeIsCurrentUnderAHiddenFork` | A limit until the verification, which `TestWriteThatACountCoversReachesAPrunedRelay` requires within 60 s |
| `OverwrittenVersionReturnsAfterAnAdoption` | There is no adoption: `TestStatesOfTwoPrunedBranchesJoinLikeTheirBlocks` |
| `RebuiltCloneReissuesAnOverwrittenWrite` | `TestRebuiltCloneDoesNotReviveAnOverwrittenWrite` |
| The simulator's stalls | Most came from refused merges, which are gone. The known issues have the seeds that fail today. |
| `LateEditRevivesAPurgedKey` | A limit: `TestEditThatArrivesAfterThePurgeIsTheValueOnEveryNode` |
| `PurgedValueReturnsOnAnInexactNode` | `TestPurgedValueOfAClonedWriterStaysDeleted`; a limit if a pruned sender's state shows a fork of that writer |
| `ReissueRevivesAPurgedValue` | `TestCarrierRevivesNoPurgedValue` |
| `RevertSkipsAPurgedDeleteAfterAnotherRevert` | `TestRevertOfAPurgedDeleteAfterAnotherRevertIsNoEdit` |
| `RevertSkipsEveryKeyAfterAPrunedPurge` | `TestRevertAfterAPrunedPurgeSkipsOnlyKeysThatItMayConcern` |
| `InflatedContextErasesAKey` | `TestInflatedContextErasesNoKey` |
| A purge hides a fork after an upgrade or a change of sender | `TestPurgeFromASnapshotHidesNoLaterFork`, `TestChangeOfSenderAcrossAPurge`; the limit above for an earlier write |
| A disk image counts as a fork | `TestImageOfARunningNodeConvergesWithoutAConflict` |
| A rebuild repeats a reissue of the second release | `upgraded_rebuild_repeats_reissue` |

## The simulator's cost

24 seeds took 74 s of CPU time. Encoding the relays' segments is 26% of that, garbage collection 10%, and the checks about 15%. No change was found that is cheaper and keeps every check.
Seed 1721 is no endless loop: a clone carries 10,000 writes of three keys, and each lookup passes every old version, since the simulator never compacts an index.
