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
