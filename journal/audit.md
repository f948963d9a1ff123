# Auditing the promises

## Problem

The tests of a component share its author's assumptions. This audit starts from the documents instead: it lists what they
promise, records what clients see while nodes fail under peak load, and [checks that record](checker.md).
[The first release](first-release-figures.md#promises-under-faults) has the figures.

## Promises that the record checks

| Promise | Stated in | Check, or scenario |
|---|---|---|
| An acknowledged write survives a kill and a power loss | Guarantees | Read back after each restart; final scans; block count. `power-loss` |
| It reaches every replica; a concurrent edit ends as the value or a conflict | Guarantees, Concepts | Final scans and live versions, against the checker's own merge |
| State is a gap-free history; a batch is atomic; a scan is one view | Guarantees, API | Each read against the dependencies of all that the node has shown |
| A write never loses to a version that it saw | Concepts | Each write's version against the node's minimum state |
| Reads never go backwards, also on an empty, restored or rolled-back disk | Guarantees | Each read against the earlier ones. `audit`, `audit-rollback` |
| A replaced disk waits for every relay, also for one that is down or cut off | Guarantees, Concepts | `audit-partitioned-disks`, `audit-random-disks` |
| A normal restart serves without peers | Concepts | A ready disk never starts to recover, answers 503 or drops a request |
| No refetch or remerge; a snapshot download resumes | Guarantees | Counters against the store's growth; downloaded bytes never shrink |
| A snapshot keeps the staged blocks that it lacks | Snapshots | The same counters. `snapshot-staged` |
| Convergence within 60 s; equal heads mean equal state | Guarantees, Concepts | Heads, and digests of the final scans |
| A gap delays only its descendants, and costs no traffic | Architecture | `deep-gap-error`, `deep-gap-hang` |
| Memory does not grow with depth; start-up scans no history | Architecture | `long-branch`, `long-branch-staged`, under a real cap |
| Overlapping heads start one walk; the scrub delays nothing | Architecture | `overlapping-heads` |
| Short connections make progress | Architecture | `quick/large-block`, `snapshot-download` |
| A watch misses no change, never goes back, and resumes by cursor | API | Each watcher's mirror; a cause for each 410 |
| A 4xx or `not_ready` response wrote nothing; a 504 of `?wait=relay` did write | API | Such writes count as refused, and as acknowledged |
| `If-Match` is atomic on one replica | API | Racing pairs of writes |
| `?after=` shows that write, also behind a horizon | API | Reads on other nodes |
| `?wait=relay` and `unreplicated_blocks` = 0 mean a second copy | API, Concepts | The disk is destroyed right after either |
| Damage gives `damaged` and never a wrong value, and is repaired without a restart | Operations | `audit-damage`; `verify` on every node at the end |
| Tablets sync without a relay, and fail over between relays | Membership | `audit-no-relay`; failover times in each report |

## Promises that other tests check

| Promise | Tests |
|---|---|
| Size limits; other conditions; an import saves exactly the lines before an error | `TestLimitsAreExact`, `TestConditionsGuardTheWholeBatch`, `TestImportErrorNamesLineAndSavedCount` |
| A failed scan never looks complete; overload waits and does not fail | `TestFailedScanNeverLooksComplete`, `TestLargeValuesQueueForTheBudgets` |
| A full disk fails only writes, and the node resumes | `TestFullDiskFailsWritesOnly` |
| A backup under writes is consistent, and seeds another device | `TestBackupUnderWritesSeedsAnotherDevice` |
| Wrong clocks do no harm; a tablet prunes only what two relays hold | `TestSeeds` |
| Only enrolled, unrevoked devices connect; revocations spread; certificates renew | `TestVerifyPeerRejectsInvalidChains`, `TestRevocationAppliesToResumedSessions`, `TestRevocationSpreadsAndPersists`, `TestRelayRenewsCertificate` |
| The API needs its token; files are private | `TestEveryEndpointRequiresTheToken`, `TestDataDirectoryIsPrivate`, `TestSecretsHaveMode0600` |
| A bad message costs only its connection, and the node restarts normally after it | `TestBadMessageCostsOnlyItsConnection`, `FuzzSession` |
| Later releases read earlier files, and earlier ones refuse later files unchanged | `TestFixtures`, `TestTranscripts`, `TestNewerFormatIsRefusedUnchanged` |
| Nodes find each other from one seed, and tablets spread over relays | `TestRelaysFormMeshFromChainOfSeeds`, `TestTabletsSpreadOverRelays`, `TestMDNS` |
| The README's commands run; the documented tests exist | `TestReadmeCommands`, `TestDocumentedTestsAndScenariosExist` |

Not checked: power loss on any system but Linux, a torn 4 KiB sector on a real disk, the end of the 5-minute wait for a relay on real processes, and more than 1,000 real processes.

## Findings

| Finding | Outcome |
|---|---|
| A scan failed across a prune or a switch to a snapshot | Fixed in 2fa697c |
| A restored tablet became ready from a relay that was itself recovering | Fixed in 1825ea7 |
| The check for a rollback ended too early at 300 ms round trip | Fixed in 0f8c3c5. A restart now waits up to 5 s for a peer that has answered and then stalls. |
| A relay that was cut off served snapshots that no other relay could confirm | Fixed in c1e5abe, and for a fleet's only relay in 225071e |
| The harness ignored some errors | Fixed in 0834e89 |
| A pruned tablet with a damaged index answered `internal`, "history is pruned", 364 times in one run | Fixed in c76eb94: it answers `damaged` and names the remedy |
| A tablet downloaded a snapshot that was a few blocks longer than its log, wrote meanwhile, and had to discard it | Fixed in 7a9d68f: a new download needs a margin |
| A wiped peer without a relay became ready from its seeds after 2 s, just before it reached the neighbour that held its last write | Fixed in 6d6dcff: it waits 2.5 s, as a relay does |
| Among equal peers, the root of the tree received up to 1.52 copies of each block | Reduced in 4a05f41 and ace906e; see below |
| Under CPU starvation, a relay with 300 subscribers lagged by up to 59 s, and for 30 s longer than the starvation | Reduced: see [overload.md](overload.md). The cause was a pack per subscriber and starved commits, not the token. |
| `verify` reported missing index entries while a prune was committed but not yet durable | Fixed in f434da6 |
| In 2 of 12 runs without a relay, a peer that was wiped as a partition began returned older values. Every holder of the newer ones was on the other side. | Not fixable without refusing to serve during partitions: it is the stated limit of the third promise. Disk losses among equal peers now have a scenario without partitions. |
| In one run of `audit`, a restored tablet returned older values for 4 s. A partition had ended 0.7 s earlier, and the relay that it caught up with did not yet have what it had shown from the other side. | Fixed in 95879aa; see [Replaced disks](replaced-disks.md) |
| In another, a tablet was restored as a partition began, and its side had missed its last write. It lacked that write for about 0.5 s. | The same fix |
| A tablet seemed to receive 3,423 blocks again | A snapshot dropped all staged blocks. Since 220289c it keeps those that it lacks. The checker had also counted those that it contains, which are never sent again. |
| A snapshot made a recovering tablet forget its other peers' heads | Fixed in ad5a812 |
| A node with a damaged index accepted writes, but could not upload them until a restart | Fixed in 96ca713. The harness had made that restart, and no longer does. |
| A snapshot seemed to be discarded | The checker was wrong: a sample fell between the switch and the removal of the download. |
| One acknowledged write was lost in `audit-no-relay` | The scenario was wrong: it destroyed both copies within 60 ms. It now replaces disks 4 s apart. |
| Five acknowledged writes were lost in `audit` | The harness was wrong in the same way: it replaced a tablet's disk 15 ms after that of the relay that had confirmed them. See [the checker](checker.md#replacing-a-disk). |
| After a partition, relays received the other side's backlog two or three times: up to 1.17 copies over a run | Fixed in 71c3c28, 62c9337 and 477f44e: at most 1.03 with the same seeds |
| A flipped bit in a table's footer made Pebble panic at every start | Fixed in 9f070ab |
| A flipped bit in the last record before a kill passed for a torn write. The tablet served without 179 blocks that it had shown. | Fixed in 8caf1b8 |
| A `Get` that raced with the switch to a snapshot answered `internal`, on an intact disk | Fixed in e84ae9d |
| After a salvage, a relay fetched 13,130 blocks that it was also restoring from its own files | Fixed in 8029c34 |
| After a rebuild, a tablet downloaded a snapshot for 115,000 staged blocks that were about to merge. It then asked about each, and converged after 76 s. | Fixed in b1ed945. One run with an ordinary filled gap did not provoke it. |
| On a starved machine, where a write took 1 to 17 s to become visible at the median, tablets discarded downloads of up to 1.5 MB | Open: a stated limit of the fourth promise. The alternative is a tablet that fetches nothing until a relay continues its download. |
| A watcher's scan got no response in 30 s, just after a rebuild of the index | Not explained. Three runs shared a slow machine at a load average of 70, and the node answered other requests meanwhile. |

### Provoking the rare faults

`audit` met the backwards read in 2 of about 25 runs, so passing runs said little about a fix. These scenarios fail on the old code, 9b81b6e:

| Scenario | Result on 9b81b6e |
|---|---|
| `audit-partitioned-disks`: tablets spend a partition on one side and restart on the other | Over 2,000 violations in each of 3 runs |
| `audit-random-disks`: 82 replacements during ten partitions | 22 violations, from 2 of those replacements |
| `snapshot-staged` | 6,289 blocks received again |

The first draft provoked nothing just before or just after a partition, since at 300 ms the relays were current before the tablets had
restarted. With a round trip of 3 s in those phases, all five phases fail. The ten partitions also exposed the relays' duplicates,
which `audit` dilutes with 200,000 imported blocks.

Since the footer's panic, half of the flipped bits hit the first or last 64 bytes of a file. CPU starvation finds faults too: all five runs
that met the race with a snapshot's switch shared their machine with other runs.

### Duplicates among equal peers

The first guess was that stalled catch-ups resumed together. A log of each duplicate showed live streams instead: after a stall
or a partition, one backlog entered the new tree at several nodes, and each pushed it to the root.

| Option | Copies on the worst node, in six runs of `audit-no-relay` |
|---|---|
| Push every live pack | 1.12 to 1.42 |
| A tablet asks before it pushes a pack of 48 blocks or more that did not come from its source. Kept. | 1.03 to 1.10 |
| The same for packs from the source too | 1.02 to 1.09. Not kept: at a push interval of 200 ms, every ordinary pack would cost a round trip per hop. |

That was not enough: in six runs without disk losses, three exceeded the limit of 1.1. A stalled link delivers its backlog as many ordinary packs.

| Option | Copies on the worst node | Median latency under the faults | p99 latency of `no-relay-100` |
|---|---|---|---|
| One pack of 48 blocks | 1.07 to 1.15 | 0.4 to 0.8 s | 702 ms; 639 ms without it |
| 48 blocks within 50 ms. Kept. | 1.02 to 1.06 | 0.5 to 1.5 s, on smaller machines | 552 ms, on a later commit |
| 16 blocks within 50 ms | 1.01 to 1.03 | 0.5 to 1.4 s, on those machines | 563 ms |

The last row is below one live pack at peak load, so a large subtree would pay a round trip for each. It was not tried with 1,000 peers.

## Were tests weakened?

Every commit that removed or changed a line of a test, a scenario, the checker or the simulator was read.

| Change | Verdict |
|---|---|
| 65fc815 shrank three store tests and the full-disk test, in a commit about something else | They pass at their earlier sizes too, so the change hid no failure. |
| 0812495 exempted a start after a power loss from the simulator's limit on log reads | A later commit fixed the cause and left the exemption. It is removed; 600 seeds passed without it. |
| c43acf8 lets the simulator accept refused reads while a switch to a snapshot is unsaved | Right: an answer would show state that is not durable. |
| 995fe63 allows duplicates in the simulator for 2 s after a node had a subscriber | It is the stated limit of the fourth promise. Leaves are still held to none. |
| 7a3ff26 runs 24 seeds by default, down from 30 | CI runs hundreds, those six included. |
| 9e9528d deleted a test of a lost peer's status | It still passes, and `TestLostPeerKeepsItsLastContact` covers the same. |
| 3bdea68 removed the simulator's regression seeds | New faults had changed what each seed does. The default run has 48 seeds instead. |
| 5f44525 no longer counts the staged blocks that a snapshot contains as duplicates | Right. With 220289c reverted, the refetched ones still count. |
| 1845a93 keeps the harness from destroying both copies of a write | Right. The faults and limits are the same, and each replacement now follows a write. |
| `snapshot-staged` takes the withholding relay offline for one step | Right: such a relay serves no snapshot, so the step had tested nothing when a tablet chose it. |
| The simulator allows 5 minutes more for readiness if every relay was emptied | It is a stated limit of the fifth promise. The data must still converge in 60 s. |
| dfb3715 moved the disk losses of `audit-no-relay` to a scenario without partitions, kills or stalls, after 2 of 12 runs had failed | Weakened, and at first missing from this list. The combination is back. The checker excuses only the writes whose holders were all unreachable; see [the checker](checker.md#a-replaced-disk-without-a-relay). |
| Twelve scenarios allowed a relay two copies of each block | Too loose to detect anything. In 17 runs of the nine that fit one machine, the worst relay had 1.0043, and they now allow 1.02. The three with 1,000 nodes allow 1.03; `reconnect-storm-1000` had measured 1.01, and none was run again. |
| 731f3f4 removed simulator seed 4021 from CI | A direct test covers its case, and the seed still passes. |
| 91b2b80 scans all keys on one node per machine in the fleets of 1,000, down from 12 | For time. Every node's heads and audit keys are still compared. |

### Since fbfa372

This review is independent of the changes. Moves and renames are not listed.

| Change | Verdict |
|---|---|
| `sector_test.go` replaced `tail_test.go` | Stricter for format 2, but format 1 segments lost their test. `TestLastRecordOfVersion1IsTornOrDamaged` restores it on the fixtures. |
| The simulator's `corruptLog` flipped one byte | Weakened by the second copies: the byte was padding, or was restored locally. It now skips padding, and hits both copies if peers have every block: 120 times in 400 seeds. |
| The checker lets blocks overtake a relay's download | Under load it excuses every discarded download of a relay, and so does the simulator. No old check is lost, since relays took no snapshots. `TestRelayKeepsItsDownloadWhileBlocksArrive` covers it. |
| Damage helpers hit both copies | Right: one copy would no longer need a peer. |
| `TestBadMessageCostsOnlyItsConnection` | As strict. An unknown kind is ignored by design and has its own test, and every new reply has a case. |
| `TestOwnWritesPrecedeARefusedClaim` | Stricter: a real peer holds the lease. |
| The tests of the scheduler, of hung slots, of relay choice and of shedding moved to other packages | Each has a successor. The overlay's harness stubs the tree, which `TestTabletChoosesItsRelay` and the simulator's planner cover. |
| The simulator's limits on pack caches | A tablet keeps the limit of 32. A relay's two caches are one, with the larger of their limits. |
| The barrier's 5-minute test | Stricter: 11 minutes without readiness, which only a revocation ends. |
| The revocation test expects the health code `revoked` | Stricter: it needs the proof, also after a restart. |
| `rollBackDirectory` rewrites the watermark | Right: the node would otherwise detect the rollback itself, and the peers' detection would go untested. |
| `stateneed_test.go` replaced `unusable_test.go` | Stricter: the same pairs must converge, with one snapshot or none, and no duplicate block. |
| `TestDamagedLogDoesNotBlockASnapshot` | As strict: the same 10 s and no repair. It has a second relay, and may take state. |
| `TestLocalWritesDoNotMakeADownloadObsolete` | Stricter: the download must survive the writes, where the old one only had not to start. |
| The slow-link harness reports partial frames | Right: the transport does so too, and only the new tests turn it on. |
| `audit-no-relay` has disk losses again; the checker excuses writes whose holders were all unreachable | Right, and a stated limit of the third promise. |
| The simulator no longer requires two relays to hold pruned history | Right: state merge replaced that rule. |
| `TestBothBranchesOfAForkMerge` no longer merges the other branch on a pruned replica | Weaker, as the product is: that replica needs state. The test requires that it says so, and the model covers the merge. |
| The simulator lets a state merge drop the staged blocks of a forked writer | Weaker, as the product is, and a stated limit of snapshots. They are fetched again. |
| The simulator damages at most one copy of an unreplicated write by chance, and lets an aborted session refuse frames | Right. Its fault `both copies` destroys both on purpose. |
| `TestOfflineTabletDialsInRounds` allows 45 dials, up from 20 | It follows the interval of 20 s; see [liveness](liveness.md#idle-and-offline-tablets). Changed with this review, and not checked by another. |
| The simulator's small disks use value runs of 48 kB | Changed after seed 546 stayed at 0 free bytes, so it is a change of set-up that made a test pass. Not reviewed. |
| `replaceAllRelays` gives a restored relay the memtable size of the backup's source | Changed after seeds 6233 and 8384 exceeded the limit on reads at start-up, which follows from that size. Not reviewed. |

### Since caf0db8

This is a model-labelled review: a second reader, a language model that wrote none of the code, read each changed test up to fe4e62b.
The verdicts come from reading unless they name a run. New tests, renames and changed wordings are not listed.

| Change | Verdict |
|---|---|
| f478caf runs a tick when the replica requests one | Right: production does so. |
| db8975b removes the fleet checker's two exceptions for a shrinking download | Stricter. The check is again the one from before 73147ed. |
| 0defe09 keeps the drawn value run size on small disks; 062b550 allows 60 s for a lost block, down from 120 s | Stricter. |
| 5c00fd8 removes the fork oracles of the simulator and the model, and the permitted conflicts | Stricter: no node is told of a fork, and format 1 allows no conflict or wrong count without an operator's command. Its new exemptions are below. |
| 5c00fd8 restores `TestBothBranchesOfAForkMerge` | Stricter. The test is the one from before 0db1871. |
| 966becb stops sparing second copies, destroys last writes too, and checks own writes and the loss report | Stricter. Any two corrupted bytes outside the index excuse a missing write, but only a reported one. |
| ba8ef31 compares a discarded download with the history at its first request | Weaker by the time from that request to the first chunk, and right: blocks can overtake a download then. The defect `discard-download` is still detected. |
| 21ba591 delivers the frames of both directions before a cut at 50 kB | Right: I8 counted them as carried. |
| 2ff7bdc, 53b894c and de6944f check provisional answers, I16 and disk access under the mutex | Stricter. |
| ebd8127 requires a node without a hole to mark a fork, and expects that failure from the defect `ignore-forks` | Stricter. Seed 35 detects the defect. |
| 5fd45d9 and ccc5418 add limits for new structures | As strict. No earlier limit changed. |
| f17a8b1 raises the limit of a pinned context for the names of forked blocks, after seeds exceeded it | Weaker, as the product is: about 262,000 entries, from `MaxNamedBlocks`, in place of about 8,500. Ordinary writers keep their limit. |
| fe4e62b applies I16 only to the links that a planner uses | Weaker, and right: I16 covers connected nodes. |
| ff8cbda replaces the test of a ready node that reissues without a relay | Stricter. The old test required a node to serve without its own write. |
| 5c00fd8 deletes `inexact_test.go`, and forces the merge in `TestForcedMergeDoesNotReviveAVersionWhoseBlockIsKnown` | As strict. That merge is now refused, and `TestForcedMergeIsRepairedByAnExactPeer` covers the repair through a neighbour. |
| 226dcef and 2ff7bdc delete the tests of waiting queries and of `ResetTargets` | As strict: both mechanisms are gone, and their replacements have tests. |
| 815bb1f stalls a link in `TestSnapshotDoesNotEndTheWaitForAnotherPeer` | As strict. The block must still be absent for the first assertion to mean anything. |
| 226dcef allows 30 s in `TestCatchUpAsksForASnapshotAgainAfterTheBackoff`, down from 120 s | Stricter. |
| 2235342 allows 20 s for a returning block in `TestLastingGapStartsNoFetch`, up from 5 s, and 8 probes, down from 120 | Weaker in time and stricter in traffic, as the product is. It stays within the 60 s. |
| 1aaa1ff, 9cb6f37 and de6944f change the workloads of new tests of small disks, slow relays and hung disks | Stricter: each adds an assertion or a case, or removes a way to pass without the fix. |
| af9d668 changes the faults of the new scenario `stalling-tablets`, and observes 40 s, down from 60 s | A different workload. The reader did not check that it fails with a guessed route. |
| 4ae65c7 and da4bc78 change what a revert and a time of `MaxTime` must do | As strict, for the new rules. |

The new exemptions were wider than the design. The narrowed ones pass seeds 1 to 100.

| Exemption | It allowed | Now |
|---|---|---|
| `StatusUnknown` in the check of I10 (5c00fd8) | Any block, on any node. That was weaker than before. | A format 1 block on a node with a hole, or a forked one on an inexact node. |
| `needsRelayFor` (5c00fd8) | Any pair of which one node said so. | By the model one lacks the other's witness, and neither stores all history with the other's horizon. A first attempt required different format 1 blocks, and seed 120 showed that the design does not. |
| `finishStalledUpgrade` (5c00fd8) | Another 60 s for every check, also of idle traffic and retention, up to the square of the node count. | Only checks of convergence, and no second command to a node whose heads have not changed. |
| `hasLostDisk` in `compareLineages` (5c00fd8) | A lost version or an undetected fork after any node's disk loss, and an undetected fork in any inexact fleet. | Only after the loss of the author's disk or write. |
| `mayBeMisled` (5c00fd8) | Any state of any key. 9c06731 limited it to the affected blocks, but skipped the readiness checks whole. | Those checks omit only the affected blocks. |
| The model's convergence (5c00fd8) | A sync of all pairs, in place of a chain. | A chain again. It passes 100 seeds. |
| `isExpected` (0720fa3) | A planned pair passed at any instant between two short connections. | The pair must still converge for 4 s after a cut. |
| Staged own blocks (966becb) | Every block of a cloned writer, which is the case of seed 9532. | Only a block that a count covers, and that is therefore not staged. |

These remain wider than the design:

- `mayBeMisled` in the snapshot model skips all keys of a misled replica, and then forgets which blocks it had shown. If the first replica
  never finds the fork, the final states are not compared. Only the simulator checks that a surviving author loses no write.
- aad8791 exempts the affected blocks from I12, also on a node that knows the fork and could report that it is not current.
  Seed 601 had failed that check, and at 90c0495 failed to converge instead.
- Once any node has been inexact, every node may count too many blocks, and no discarded download is detected.
- A pair that a planner never connects is exempt from I9. The check of the whole fleet still applies.

The seven tests of the design review are in the project, each as strict or stricter. These are the scripted tests for the seeds that failed at caf0db8.
The reader wrote or extended those with an asterisk, and saw each fail with its fix disabled, except for the added assertion for 8561.

| Seeds | Test |
|---|---|
| 9532, 5250, 4739 | `TestNodeServesOnlyWithItsIntactWrites`, which injects the offer and has no clone |
| 2460 | `TestStaleOfferOfAnotherBlockDoesNotDelayAReissue`\*, which injects the offer too |
| 4004, 4619, 3297 | `TestForkedWritesInAStateAreNotReissued` |
| 5143, 9016 | `TestTargetThatAHoleHidesIsReplacedByLaterHeads`, `TestForkInsideAHoleIsRepairedByOneWholeState` |
| 9438 | `TestForkListsTheParentOfAStagedBlockAsMissing` |
| 6911; 311 | `TestFormat1TargetInAHoleStaysReachableAfterACut`\*; `TestGapOfOnePeerDoesNotMakeTheTargetOfAnotherUnreachable` |
| 1534, 8561 | `TestUnreadableFormat1BlockIsCrossedOnce`\* |
| 3143, 8760 | `TestDiscoverySendsNoDescendantOfAnUnrecognizedBlock` |
| 7362, 8617 | `TestRebuildAtOpenRemembersTheRelay`, `TestReissueIsALossOnlyIfTheRelaysLackTheParent` |
| 8294; 5841 | `TestWritesStayUnreplicatedThroughTwoSalvages`; `TestSalvagedWritesHaveTheirOwnUploadAge` |
| 432, 7266 | `TestDestroyedLastWriteIsReported` |
| 2785, 3687 | `TestFullNodeGetsItsWritesConfirmed` |
| 9635; 8800 | `TestFileThatEndsWithinAStateMergeIsPrunedWithTheNextOne`; `TestStagedBlocksAreDroppedOnlyIfAPeerHasThemAndThatMakesRoom` |
| 7164; 2900; 7314 | `TestFreedDiskEndsTheSnapshotBackoffs`; `TestUnsavedForksDoNotRefuseARepair`; `TestChunksSurviveAFullDisk` |
| 1816, 7779; 6419 | `TestLocalWritesLeaveRoomForPruning`; `TestRefusedPackIsNotFetchedAgainUntilItFits` |
| 2291; 5482 | `TestEqualHeadsNeedNoDiscovery`; `TestLargeLegacyHorizonCrossesShortConnections`\* |
| 5796; 1988 | `TestLineOfRelaysWaitsForAHoleOnce`; `TestWaitsFitTheConvergenceTime` |
| 2874; 9810 | `TestDetectedRollbackSurvivesAPowerLossBeforeTheNextTick`; `TestDownloadIsComparedWithTheHistoryAtItsFirstRequest` |
| 2443; 7661 | `TestOfferedDictionarySurvivesItsDisplacementByOtherStreams`; `TestDownloadThatDoesNotFitIsFinishedOnceTheKeysAreDeleted` |
| 326 with both copies destroyed: 716 format 1 orphans merged twice, since a witness denied the blocks behind its horizon | `TestOrphanWithAMergedParentIsNotMergedAgainBehindTheHorizon` |
| 1129 with both copies destroyed | `TestShortConnectionsDoNotRepeatUnplacedBlocksWhileADownloadOpens` |
| 1008; 3711 | `TestRelayWithAmpleSpaceRefusesAnOversizedUploadOnce`; `TestPausedTabletPrunesWithoutApprovalAboveTheReserve` |

The test for 5482 has that seed's 705 heads. At b56da57 it stalled with 1,000 and with 1,536: each of 40 connections of 25 kB each way repeated the same seven discovery queries.

### Since fe4e62b

This review is model-labelled too. Another language model, which wrote none of the code, read the changed fault tests, scenarios and checkers up to 82d7f57.
It also read the first reader's own changes, and four earlier ones again. The verdicts come from reading unless they name a run.

| Change | Verdict |
|---|---|
| 5450ab8 narrows the exemptions for forks and unfinished upgrades | Stricter. Each exemption has a further condition. The cap on an operator's commands is gone, but a node gets another only after its heads have changed. |
| 90c0495 checks a forked writer's staged blocks; 26d90ab checks a planned pair between two connections | Stricter. The limit of idle traffic still counts only connected links. |
| 21ba591 delivers both directions before a cut at 50 kB | A milder fault, and right: the promise is about bytes that a connection has carried. |
| 81ffa30 adds throttled nodes, stalled fsyncs and faults of the root | Additions only. Such a node gets no requests meanwhile, so no promise is checked on it then. On several machines, a step that finds no root does not fail. |
| de6944f expects two keepalives and a reply, in place of three keepalives | Stricter. It adds a case, and the check of I14. |
| af9d668 changes the faults of `stalling-tablets` | Stricter. In one run each, caf0db8 failed it, and 45724bd passed both it and the earlier workload. |
| 97bbf14 and 240f2e4 check a node that knows a fork, and the other keys of a misled replica | Stricter. They narrow the first two of the exemptions that remained wider than the design. |
| fdf638a excuses a barrier for a relay that a clone has kept unknown | Weaker, as the guarantees state. It is wider than they are: it asks the product's device table whether the clone is known, and so would excuse a table that lost it. |
| 5285f65 destroys a write by the end of its value | As strict. The fault had also hit writes that the check takes as intact. |
| d44e4da marks the restores of `TestModel` and of one scripted case as detected | Weaker: the model no longer had an undetected disk image. 1a666d2 marks only half of them in seeds with clones. Seeds without clones remain weaker, as the product is. |
| 85eb385 counts filled blocks as progress for I8 | Weaker, and right: they are durable. As with the other counts, a decrease passes too. |
| 705b5c6 compares a traversal with the blocks below a dropped head too | As strict. The listed and the stored blocks must still be equal. |
| 0648d2b looks for a hidden fork after each pack of a delivery | Weaker in that more forks count as hidden, and stricter in that a node without a hole must mark each at once. |
| b04a315 counts fill requests at the end that sends them | Stricter. The old count was of the other direction. |
| 11f167c stalls the second relay after its takeover | As strict. The earlier workload, without its precondition, also passed at 45724bd, with no duplicate. |
| 88c019b runs `finish-upgrade` once in the check of retention | Weaker, and right. By the model another node must lack a format 1 block of that relay, and the same limit holds afterwards. |
| f5df006 restores forked versions in the model's sync | As strict. It follows the syncer, and changes no check. |
| ee49371 and 6f06704 change when a tablet leaves an outvoted relay, and a forced epoch | As strict, for the new rules. |
| 6c0efb9 waits for equal counts in place of equal digests; b05cb73 gives a scripted peer the mode `upload_only` | As strict. The reader has one source, and the head alone must still show the lag. |
| 444faf0, 9997157, 0ae0ce0 and 05f8261 add cases or assertions | Stricter. |
| ecc981b deletes the tests of deferred proofs; 82d7f57 regenerates the fixtures of format 3 | As strict: the mechanism is gone, and no fixture of a release changed. |

### Since cebfcdb

This review is model-labelled, by a model that wrote none of the reviewed changes. It covers them up to 6bd2d7a, and three older ones.
The tighter checks below are that reader's own work. The verdicts come from reading unless they name a run.

| Change | Was the old check wrong? | Verdict |
|---|---|---|
| 01693e5 allows staged blocks whose ancestor their author has given up | Yes: no other node learns of that loss. | Too wide, through an older rule: any two corruptions anywhere in the log excused the loss of every earlier write. The simulator now parses the log files at each corruption. It excuses a write only if two corrupted copies of its record are on the disk, and no intact one. |
| ec8fad1 accepts a recovery after a crash in the handler that found a rollback | Yes: the rollback was real, and its marker was saved. | As strict. A node that starts as ready is still held to the rollback check. |
| 8719d9e treats the empty disk of an unregistered clone as new | Yes, by the limits of promise 3. | Too wide: it excused a peer that had met the old disk and sent no mark. Such a peer now ends the exemption. |
| fdf638a excuses a barrier for an unknown clone | Yes, by the same limits. | Too wide: it trusted the device table. A process that the holder has announced itself to now counts as knowing it. Both barrier checks still trust the product for what relays tell each other. |
| 53e3972 and ff78fdb allow the false fork of a disk image | No: promise 2 allowed an inexact node only after a clone or a forced upgrade. | The promise is narrower, and the guarantees now say so. The alternative loses a clone's writes. ff78fdb allowed the mark on any replaced disk, so the author must now also lack the writer's next block. The model does not check that every other peer lacks the proof; scripted tests do. |
| ff78fdb ends the writer in the backups of `TestModel`, and drops the pruned case of two scripted tests | No, as above. | Weaker, as the product is. `TestRestoredBackupIsNoFork` covers the case that remains. |
| ff78fdb excuses a destroyed block that has a twin, and a branch that the announcing peer has lost | Yes: the hash is gone, and no node can fetch what the peer lacks. | As strict as it can be. A loss must still be reported, though its count may be lower. |
| 2dcc75e lets a write under a hidden fork miss a version | Yes: promise 2 allowed the missing branch, and no client saw its version. | Too wide: one doubtful write of a key excused every missed version of it. A doubtful block must now have written or superseded the missed version. |
| 198e79e accepts a reissue beside an inexact hole | Yes: such a node can neither merge nor recognise the block. | As strict. A reissue loses no write, and its values and superseded versions are still checked. |
| 05b2992 counts pending commits for I8 | Yes: it depended on the length of an fsync. | As strict. The limit is the same, and I4 checks durability. |
| 95fd268 lets `verify` accept a superseded version of a forked writer on an inexact node | Yes, by the limits of promise 2. | Too wide: a restoration reads only blocks below the horizon. `verify` reports the others again. |
| No check of an overcount once any node was inexact | It cannot be exact, since a hole's length passes to other nodes. | Too wide: a node without a hole must now count exactly. The overcount of a node with a hole still has no bound. |
| 23d012f replaces the defect `refetch-staged-heads` by `no-probe-backoff` | The check did not change. | Right. With the old defect put back, `TestLastingGapStartsNoFetch` fails with 29 and 54 fetches against a limit of 0. |
| 44c206a changes a branch in `TestAdoptionForgetsPrunedBlocksThatThePeerLacks`; aa7e473, 908efe4, 92c78f4 and f022694 restructure tests | | As strict. The branch must keep its fork hidden, which the product now finds in the old one. |
| 8b688dd expects a raised mark; f4d2d81 changes the offer ages in two cases of a lag test | They described rules that have changed. | As strict, for the new rules. Each adds a case. |
| a7966a0 allows a false fork after a skipped block, and after a failed write that a clone has salvaged | Yes: both need a real clone, after which promise 2 allows an inexact node. | As strict. The model derives both cases, and each has a test of its limits. |
| 537e7f7 marks a restored outbox after the restart | Yes: the test passed without its fix. | Stricter. |
| 6bd2d7a accepts the reissue of a write that failed or met a crash | Yes: promise 1 lets such a write be saved. The old check failed one of 250 runs with frequent corruptions for it. | As strict. The author, key and time must match a submitted write, and the other rules for a reissue apply. |

Two runs support the first verdict. At f022694, seed 117265 lost 21 writes to one corruption and a missing copy. It passed with the old rule, and fails with the new one.
Seed 114829 loses 600 writes and passes both rules. They were one record of 50 kB, whose copy was corrupted at 1.93 s and whose original at 2.82 s, before any checkpoint or upload.

That seed then failed I6, because a node kept the list of unreadable blocks after its request for state had ended. The list is now released.

Of 450 runs with frequent clones, three failed. In one, a rebuild entered the own blocks of a pack writer by writer. A confirmed block then moved the confirmed
end past an unconfirmed one, which stayed unreplicated for good. They now enter in log order. The other two mark a false fork when a pack arrives after a clone, and are not traced.

## A second checker

`fleettest` was written beside the product, and can only bound a state, since it does not know what each write superseded. So a language model that wrote none of the code
built a black-box checker from the documents, for one audit of store format 3. It is not part of the repository, and the classification of its failures is model-labelled.

Each client reads the live versions of one or two of 150 shared keys. It then writes one batch with `if_versions`, its own sequence number, and 2 or 16 kB of padding.
A scan thus names the exact set of writes that it contains, and the checker computes that set's winners and conflicts without the product.

| Promise | Check |
|---|---|
| A gap-free state | Every scan equals the merge of its set of writes, and that set has all that their writers had seen. |
| Writes are saved, and reads never go backwards | A node's sets only grow, also across replaced disks, and have its acknowledged writes. No refused write is visible. `?after=` shows its write. |
| Convergence in 60 s | Equal heads, values, live versions and block counts on all nodes; `verify`; the health `current`; no fork, inexact node or reported loss. |
| The change feed has each write once | A consumer moves between relays with one cursor, and must see each client's writes once, in causal order. |
| `gaps=true` and watches mirror the store | A consumer that moves between all nodes, a whole feed of each node, and three watchers end with the final state. |
| Holes are filled | A relay that keeps all history has no hole if the nodes together store every block. |

It does not check refetches, memory or power loss. It detected a missing key, an old scan and a repeated feed line that were put into a record.

A run has three relays and six tablets, or only the tablets, each in a network namespace of one busy machine, for 70 s at about 90 writes/s. Five tablets prune, and in most runs one relay.
Faults overlap, about one every 2.5 s: kills, crash loops, pauses, partitions, sites without a relay, resets, slow links, stalled fsyncs, withheld blocks, flipped bits, full disks,
wiped or restored nodes, restores of all relays, and upgrades from fbfa372 and caf0db8. A disk is destroyed only after a surviving node has shown its writes.

| Commits | Runs | Acknowledged writes | Scans | Faults | Replaced disks | Slowest convergence | Failed |
|---|---|---|---|---|---|---|---|
| 90a55d8 to 63d71d4 | 52 | 315,371 | 193,681 | 1,113 | 148 | 15.6 s | 2 |
| ff472bb | 18 | 134,581 | 70,753 | 452 | 32 | 8.2 s | 0 |
| 82d7f57 | 6 | 48,586 | 25,952 | 132 | 11 | 16.3 s | 0 |

No run lost a write, showed a wrong state, read backwards, or repeated or skipped a line of a feed. In both failed runs the feed without gaps ended with 410, since no node stored some blocks any more.

- In the first, a site without a relay had a retention of 600 kB, and a full disk. The documents allow that loss of history. The checker has excused it since, and later runs added a retention of 24 MB, which it excuses only after a full disk or a restore of all relays.
- In the second, the only relay on one side of an upgrade had a retention of 2 MB. Its confirmation probably let the tablets prune. With all history on that relay, the same seed passed twice, and so did eight other runs.

That feed also ended in 13 runs with such an excuse. So a consumer needs `gaps=true` if any relay prunes, or if tablets can outgrow their retention or disk without a relay.

Scripts also followed the runbook and tried the new commands. The directories, backups and CAR files of both releases opened with equal values, conflicts and counts.

| Finding | Outcome |
|---|---|
| After an upgrade from fbfa372, the fleet view listed a device with a binary name for each real one, as needing an upgrade | Fixed in 8573381 |
| A restored tablet that was forced ready offline went back to `recovering` at its first contact after a restart | Fixed in 6f06704 |
| An import accepted a partial etcd dump, and refused MongoDB's numeric IDs and CouchDB's deleted rows | Fixed in 3327bab |
| A tablet whose live data had filled a 600 MiB disk never learned that the fleet had deleted it, in 5 of 5 runs | Fixed in ff472bb: it converged in 1 to 17 s in four runs |
| Since d44e4da, a restored disk image whose first peer is pruned and has never met it marks a false fork. Every pruned node then takes a whole snapshot. | Open, and stated in the runbook. The fix in 050638a could lose a clone's writes, and was reverted. |
| `verify` does not count filled blocks in `checked_blocks` | Fixed: it checks their hashes and index entries, and counts them |

## Findings in the state merge

The first three came from reading, each confirmed by a failing test. The next two came from upgrading real fbfa372 nodes under load, with pruned tablets and restored relays.

| Fault | Fix |
|---|---|
| A node never crossed a lost block while two peers that were far ahead kept writing. Each counted as about to deliver it. | A peer counts only if it offers new blocks and has reported no gap. |
| A relay took state although the blocks had arrived within the grace period, or with no grace period after an earlier need. The hole then cost each of its peers a snapshot. | A need ends with its blocks, and a tree edge confirms it with one more fetch. |
| A download from a slow tablet delayed the state of another relay, and with it all of that relay's writes. | The relay replaces the tablet after 10 s. The tablet's chunks are lost at that installation. |
| A tablet with unsent format 1 writes counted up to 2,100 blocks too few after a snapshot, and stayed `catching_up` under load. | It adds the format 1 blocks that the sender lacks. |
| A relay with all history revived 96 superseded format 1 versions from a pruned tablet, and passed them to the whole fleet. | It looks up a suspect version's hash prefix in the position index, if the key has a later version. |
| On a full tablet, a third of the runs of one test refused a local write: the node's own compaction held the reserve. | The write waits up to 10 s for that compaction. |

The simulator and the model had accepted the counts as estimates, and the revived versions as a stated limit. After the fixes, six upgrades ended with equal counts, states and conflicts on all eight nodes.

## Runs

On seven machines, each run of `audit` also had 3 to 20 power losses of a machine, and real partitions of 12 to 60 s.
Seeds 2 and 4 had slow disks, and seed 2 had packet loss.

| Commits | Scenario | Runs | Failed |
|---|---|---|---|
| Before 3cd9a79 | `power-loss` on four machines | 1 | 0; the build without fsync had 34,267 violations |
| 3cd9a79 to f73d123 | `audit` on seven machines, seeds 1 to 7 | 7 | 1: the restored tablet |
| The same | `audit` on one machine | 13 | 1: the discarded snapshot |
| a2f5f0f to 24cabfe | `audit-damage` | 34 | 7: the wrong error, `verify`, the checker, and 4 waits for a damaged index |
| ace906e, f73d123 | `audit-damage`, with those last five seeds | 15 | 0 |
| 24cabfe | `all-faults`, `snapshot-all-faults`, `audit-rollback`; `audit-no-relay-disks` | 7 each; 6 | 0 |
| a56f5c8 | `power-loss` on seven machines | 1 | 0; the build without fsync had 226,201 violations |
| 0d0fd3f | `audit`: seeds 6 and 1 on seven machines, 21 to 23 on one | 5 | 2: seeds 22 and 23, at the stated limits |
| 0d0fd3f | The other scenarios under [Measured](first-release-figures.md#promises-under-faults) | 29 | 0; all five broken builds failed |
| 2ee0833 | Every fault scenario; `audit` also on seven machines | 40 | 9: both copies destroyed, the footer, 4 by the relays' duplicates, and 3 of `snapshot-staged` before the harness read its counter |
| After 5c95259 | Mostly `audit-damage` | 20 | 4: the scan's timeout, the step of `snapshot-staged`, and 2 miscounts by the checker after a rebuild |
| 7f3a0ee | The same | 32 | 8: the last record, 3 by the `Get` race, and 4 by the relays' duplicates |
| 9b81b6e, and 7f3a0ee from each node's first restart | Six fault scenarios, as a rolling upgrade | 6 | 1: a tablet that was wiped in a partition lacked its last write, while most relays ran the old code |
| 8caf1b8 | The earlier failures, and new seeds | 22 | 2: the `Get` race |
| 88bb688 | All under [Measured](first-release-figures.md#promises-under-faults) | 55 | 3: the salvage, and 2 by discarded downloads |
| 79c5d59 | `audit`, `audit-damage` and `snapshot-all-faults`, mostly with new seeds | 60 | 2: the snapshot for staged blocks |
| b1ed945 | All under Measured; `audit` with seeds 6 and 21 to 25 | 63 | 2: discarded downloads; all five broken builds failed |
| 6fe22fd | The same, on new machines | 61 | 0, although nothing was changed about discarded downloads; all five broken builds failed |

A seed fixes the faults, but neither the timing nor the flipped bits. A later pass with the same seed is therefore weak evidence of a fix.

## After stored segments and purges

A model that wrote none of that code ran two passes on real processes. Other jobs kept the load of the 32-core machine at 45 to 210, and the passes had 12 and 6 cores.
The first ran at f2f3c66 with each scenario's own seed, and the second at 639dc5f with seed 72. The causes are model-labelled.
`audit-orders` is new, since no scenario had covered stored segments and the value cache under damage. It flips bits in logs and indexes only; the simulator also corrupts those two.

| Run | First pass | Second pass |
|---|---|---|
| 52 scripts that reproduce earlier faults, and are not in the repository | All pass | Not run |
| `audit-orders`, `audit-damage`, `snapshot-all-faults` | Pass | Pass |
| `audit` | Pass | Fails (8) |
| `pruning-relays` | Pass | Pass |
| `full-disks` | Pass | Stopped during its import, for lack of time |
| `stalling-tablets`, `long-branch`, `deep-gap-error` | Pass | Not run |
| `snapshot-staged` | Fails (1); passes with the fix | Pass |
| `snapshot-orders` | Fails (2); passes with the new threshold | Pass |
| `snapshot-download`, `snapshot-pruning`, with fix 1 | Fail (2); pass with the new threshold | Not run |
| `upgrade` from fbfa372 | Fails (3) | Pass, with no fix |
| `upgrade` from caf0db8 | Pass | Fails (4) |
| `purges` | Fails (5) | Fails (6) |
| `relays-restored`, with fix 1 | Fails (5) | Not run |
| `any-pair`, with fix 1 | Fails (7) | Not run |

| | Failure | Cause | Outcome |
|---|---|---|---|
| 1 | A tablet received 9.5 MB of blocks in place of 0.55 MB of state. | Since 43215ee the relay estimated the backlog as edits, but a tablet with staged blocks gets whole values. | Fixed in 87a3fe4 |
| 2 | The wait for a snapshot timed out. | The backlog is now under 16 MiB on the wire, so the tablets took blocks, as documented. | 639dc5f lowers `--snapshot-min-bytes` on the relays. No step or limit changed. |
| 3 | A tablet had 1.84 copies of each block. | It took a relay's state, and then received 1,568 blocks that it did not store. A second snapshot covered them. Inferred: they were format 1 blocks that might be in its hole. | Open |
| 4 | A relay discarded 363 bytes of a download. | Inferred: the blocks arrived after it had asked a tablet for state. | Open |
| 5 | A relay had 1.025 and 1.021 copies, against a limit of 1.02. | Most duplicates came within one second: after a pause of 5 s, and after the state of a restore. Inferred: streams overlapped. | Open |
| 6 | Six tablets ended one block behind. | The harness: a relay wrote a block, presumably a purge, during the final scans and after those tablets' last samples. All heads had been equal before it. | Open |
| 7 | A watch cursor expired without a cause. | The checker: the log has a snapshot for each expiry, but `pruned_blocks` had fallen between two of them. | Open |
| 8 | The fleet converged after about 78 s. The final scans began at 65 s, and the checker reports missing writes and superseded versions in them. | Inferred, not traced: those scans preceded convergence. The 55 nodes shared 6 cores at a load of 110 to 200, and a write took 2.8 s at the median. | Open |

No run read backwards. Apart from the final scans of failure 8, none lacked an acknowledged write or showed a gap.
The same scenario, seed and code then ran once on 7 idle machines. It converged in 2.1 s without a violation, which supports the inferred cause and does not prove it.
