# A deterministic simulator

## Problem

A model of the sync protocol had sent no block twice in 10,500 fetches, but it had no concurrency, disk or scheduler. Real
processes reach a given interleaving of a cut, a crash and a prune rarely, and never twice.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A model of the protocol | It cannot find the bugs below that lie in file handling, message sizes or timers. |
| The real goroutines under a fake clock | The Go scheduler is not seeded, so a failure would not replay. |
| The real store and syncer, stepped by one goroutine | Chosen. The syncer takes the time as an argument and does no network I/O, and the store has a manual mode. |

Replay needed two more steps. Pebble's `CrashClone` draws in map order, so the simulator chooses the surviving sectors itself.
Pebble also reads and removes files from its own goroutines, so those operations are not fault points.

Seed 155 still differed once. Replaying 500 seeds twice did not show why: the digest covered only frames. With the logs
in it, 1 of 60 seeds differed. A salvage dated missing blocks by the real clock, and a fetch lists them by age, so a frame changed only
when a millisecond ended between two of them. A list of every `range` over a map found one record written in map order too. Afterwards 5,995 seeds
had equal digests in separate processes, on two machines with different `GOMAXPROCS`.

Each seed enables a random subset of the faults, since a fault that is always on hides the states that the others reach.

## Bugs that it found

| Symptom | Cause |
|---|---|
| A tablet got its own writes back | It had changed relay, and the new one had them by another path. |
| The index did not open after a power loss | Pebble's marker was durable without its manifest. |
| A joining node waited for ever | Its target was heads that the peer had since lost with its disk. |
| No progress on 50 kB connections, four times | A pack's header, a snapshot's heads, or the discovery of thousands of heads filled the connection. Last, a discovery that just fitted was not saved, because it had finished. |
| A standby's branch never arrived | Its offer had to age for longer than any connection lasted. |
| Blocks were dropped and fetched again | A stream outlived the horizon under which it began. |
| Endless traffic, twice | A pruned tablet served a peer behind its horizon. A tablet repeated its question about a horizon every second. |
| A write stayed unreplicated, twice | It was behind the peer's horizon, or its confirmation was cut off and equal peers start no fetch. |
| A salvaged tablet lacked values | The cut tail had superseded them, and the pruned log could not supply them again. |
| Blocks of offline devices vanished | The tablet that carried them salvaged its log and took a snapshot, which kept only its own blocks. |
| A tablet got back blocks that it had passed on | The relay had staged them above a gap, and forgot their sender. |
| A standby's transfer advanced once in 4 s | The questions of the idle source counted as progress of the tree. |
| A missing block never arrived, in 1 of 6,000 seeds | The fix below, extended to subscribers, restarted the source after every empty fetch. Its token then refused the subscriber's claim each time. |
| No progress on 50 kB connections, a fifth time | Both ends resumed a discovery with 1,024 questions, and together those filled each connection. A resumed one now starts with small rounds. |
| A pruned tablet lost values, in 1 of 26,000 seeds | A value run skipped an unreadable pack and then met a full disk. The return to that pack moved the copier forwards, over values that were not saved. Reading on found that a cut log could lose the values that its lost blocks had superseded. |
| A node did not start | Only the syncer's settings were in the damaged part of the index, so the store had opened without a rebuild. |
| Writes failed until a restart | The reload after a failed fsync met a damaged record. It now requests a rebuild. A variant with mostly disk faults found it. |
| One seed ran for minutes | On each checksum failure Pebble searches for the flipped bit. See [damage](damage.md). |

In seed 4021 a source resent 18 blocks that a tablet had staged from another relay. The 31,000 seeds before that
run had all passed. The tablet now restarts its fetch from the source when the other fetch ends.

## Passing seeds hide bugs too

With a limit of 60 s and histories this small, a slow path passes. Reading the traces of the slowest seeds found four more:

| Convergence | Cause | After the fix |
|---|---|---|
| 58 s | A tablet between two separated relays waited 4 s for the tree after each cut. | 20,000 blocks in 2 s, from 71 s |
| 42 s | A damaged local record looked like a malformed snapshot message, so the connection closed before each repair. | 3 s |
| 38 s | A repair resumed only at the next second of maintenance. | 2 s |
| 14 s | The sweep of staged packs was quadratic in the number of gaps. | See [staging](staging.md). |

Three other slow seeds, at 23 to 30 s, had a silently dropped standby connection, which then took 25 s to notice.

## Checks that could not fail

The first readiness check passed a replaced disk that had met no peer at all, or only a joining one. I8 was checked only through
convergence, which a later write or fault could rescue. A direct check of I8 found the unsaved discovery above in its first 1,000 seeds.
It allows three connections in a row without durable progress, since a long discovery advances in memory.
It compared the published views at first, and so failed a seed in which five connections of 1.2 ms each delivered 4,696 blocks during one pending fsync.
It now compares the last commits. Each block still counts once, for the connection that has delivered it.

Each check now has a deliberate defect that must fail it. Two guesses were wrong. Repeating the gap probe every second stays
under the idle limit of 500 B/s, so that check sees only loops of whole fetches. And a write that trusts a wrong clock never reaches
the model's check of block times, because the block's own validation refuses it.

I6 was at first only the size of a frame. Accessors for each queue would have missed the queue that nobody thought of, so the check walks a node's structures by
reflection. Most limits, such as 64 Ki claims, are far above what a simulation reaches, so it also requires whatever has no listed limit to drain when idle.
It found one leak, in the saved offers of standbys. The pruning check asked for one holder of a snapshot's history,
so a relay that skipped the confirmation passed. It now asks for two, and that defect fails the first seed.

Two checks can raise a false alarm, seen only in variants with other fault weights. I8 fails when equal replicas with over 1,000 heads spend each 50 kB connection on
discovery, with nothing to transfer. I2 failed once after a failed fsync, probably because it compared the unsynced horizon with the visible one.

A list of regression seeds was kept at first, and removed. Any new fault or message changes what every seed does, so they
no longer met their bugs. Scripted tests in `syncer` and `store` keep most of those cases.

## Defects that survive refactoring

| Option | Outcome |
|---|---|
| Substitutions of source text, through `go build -overlay` | Each broke when its line moved, and needed a build of its own. CI never ran them. |
| Faults at the simulator's boundaries | Enough for limits and options, such as `no-checkpoint`, and kept for those. They cannot reach a branch in the merge. |
| **Named injection points, constant false without a build tag** | One binary. They were carried through the split of `store` and `syncer` without a change to the catalogue. |

The first run took 155 s on 8 cores, half of it in seeds that `refetch-after-cut` had sent into a loop. The other seeds are now canceled once one has failed.

With the detection of rollbacks removed, all 400 seeds had passed. The check that closed that gap bounds what a peer has been told by
the time of each frame, and reads no message. It failed 12 of 1,200 seeds on the product as it was, those that were read through a lost `hello`.

## Any two replicas

Before format 2, a seed pruned only tablets of depots, replaced a relay's disk only if another relay had the history, and exempted peers behind a horizon. Those
exceptions are gone. Each fault below failed at most a few seeds in a thousand, unless a share is given.

| Symptom | Cause |
|---|---|
| A node pruned writes that no peer had, in a quarter of the seeds | Above twice its budget, and later on a full disk, it pruned whatever was oldest. The only copy was then in the index. |
| A download was refused for ever | Its pinned view needed values that were superseded and then pruned. |
| Staged blocks arrived again | A fetch began while they were being ingested again after a state merge, so its tips omitted them. |
| A line of eight nodes missed the 60 s | Each hop requested state only at the first fetch after the grace period: 9 s per hop. |
| No progress on 50 kB connections, a sixth time | Blocks that could not be placed led to a state merge only at the end of a fetch, which never came. |
| A write of a reverted node was lost | A filter covered the versions of a forked writer that the sender had pruned, and an ambiguous parent counted as merged. |
| A joining node waited for ever, twice | Its target was a forked head in a hole. A request for a relay's heads was not routed through a tablet. |
| A full disk never freed itself, twice | It could not save the confirmation that allowed it to prune. An unsaved chunk did not count as used space. |
| A pack stayed damaged, in 1% | Every peer had pruned its blocks. |
| Whole states moved between idle nodes, in 2% | Replicas that were all inexact kept asking each other. |
| A node was `current` while it lacked 1,000 blocks | It guessed that an unknown format 1 head was pruned. |
| Unreplicated writes counted as replicated, or as new | They lost that mark, and then their age, in a salvage. |
| A node's writes reached nobody | A gap kept it behind its peer's legacy horizon, and such a node refused every fetch. |
| A salvaged node stayed recovering | Its orphans had a forked writer, so each pass dropped them and began again. |
| A peer checked 256 filled gaps twice a second | The end of a fetch forgot the subscription without canceling it. |

**A counterexample to the design.** It said that a fork loses nothing. A context has one hash per writer, so a replica that has pruned 400 blocks of one branch takes
block 5 of the other for merged. Having the writer compare counts in each confirmation was considered, and not built: while it runs, it finds the fork at its next
fetch or state merge anyway, and after a restart it cannot tell a fork from a restore. Excusing those seeds would have left forks with pruning unchecked. Instead the simulator tells exactly those nodes of the fork, as a relay
with whole history would, and then excuses no lost write. The limit is in the guarantees.

One seed stayed stuck with 0 free bytes on a disk of 2 MB whose value runs were 1 MB. The reserve is meant to hold ten runs, so small disks got runs of 48 kB. That hid writes which the reserve did not count, and is undone; see [disk-space.md](disk-space.md).

Letting state cross gaps hid `drop-packs-during-gap` from the check of I7 in all 400 seeds. Seeds without pruning now withhold the state too, and each opens a fresh gap for that check.
At e44bcab5 none of the seeds of CI detected it again. A search of 901 higher seeds found 14 that reach that check with the state withheld, and 2 of those detect it: 435 and 5537, now in `rareSeeds`. A scripted seed would survive a renumbering, and is not written.
Convergence is slower where state moves, since a relay waits 5 s for blocks on each hop: the p99 of 400 seeds rose from 10 s to 37 s, and a line of eight nodes took 51 s.

Open: relays that are joined only through tablets, on connections of 3 s, never form one tree, and a replaced disk then waits for the far relay. That failed 1 of about 2,000 seeds.
Also open, each in 3 of 10,000 seeds: after repeated salvages beside a fork, own writes are not counted as unreplicated, or count as new; and connections of 50 kB make no progress
with thousands of heads or with forks.

Three kinds of failure in seeds 100,001 to 120,000 were errors of the checks, each against behaviour that the guarantees or the runbook state:

| Failure | Cause | Rejected |
|---|---|---|
| A node was recovering after a restart | It crashed in the handler that had found a real rollback, and the checker looked only after handlers that return. | Allowing every rolled-back disk to start as recovering, also without a peer's report. |
| Staged blocks stayed on the relays | Two random corruptions had destroyed their ancestor. Only the deliberate destruction was exempt. | A message by which the author makes the others drop them: a peer out of reach may still have the ancestor. |
| A replaced clone served early | Its name was 1.4 s old, and no peer in reach had a mark of it. | Making every empty relay wait for all relays: one that is down would block each new one. |

The second had hidden a real fault: nodes awaited the given-up blocks for another minute, although the peer that had reported them was back without them.

## Exemptions of whole seeds

Several checks were off for every node in a seed with a clone or a lost disk, or for a node from its first damaged byte on. Each is now limited to what it concerns.

| Check | Was off | Now |
|---|---|---|
| The lag of a `current` node (I12) | With any fork or inexact node | It allows the errors of the two nodes' block counts. Without that, 1 of 400 seeds failed: a relay counted 1,000 blocks too few, and its tablet was `current` without them. That is the open bug of inexact counts. |
| Discarded downloads (I5) | The same, and on a damaged node | Off only across that node's salvage or new fork, or if it or a neighbour has been inexact |
| Purges complete | With any fork or inexact node | Off only while a node is inexact or misled, and for the tombstones of a forked writer |
| Every block that was shown survives | With any lost disk | Off only for what a replaced disk alone had shown |
| A new device becomes ready (I11) | With any lost disk | Off only for a replaced disk, and for a device without a ready neighbour |
| Nothing stays staged | With any lost disk or block | Off only if no node has any of the missing blocks |
| Unreplicated writes are not pruned | On a damaged node | On. After a salvage it takes the write's position from the store. |
| Staged blocks survive a snapshot (I5) | On a damaged node | Off only across that node's salvage |
| The log reads of a start (I3) | On a damaged node | Off only for a rebuild |
| Progress on short connections (I8) | During a repair | On |

These exemptions stay:

| Exemption | Reason |
|---|---|
| A misled or inexact node, and a count that is too high after any node was inexact | They state open bugs. The length of a hole passes a count on to exact nodes. |
| I8 with a damaged index | The node waits for its rebuild, whatever the connection carries. |
| Damage hits one node, and not in a seed that replaces a disk | Otherwise the last copy of any block may be destroyed, and the model cannot say what must survive. |
| A seed with damage skips the stages with half of the links, withheld blocks and full disks | The repair may need a peer that is cut off, or a withheld block of the same pack. The model does not know which blocks the disk cannot read. |
| Idle traffic on connections with a limited lifetime | Each reconnection repeats the handshake. |

## Checks that kept a value across a rebuild

Two seeds failed at 3ffd04e, although the nodes were right. Both pass there with only these changes to the checks.

| Seed | Failure | Cause | Change |
|---|---|---|---|
| 320617 | I5: a snapshot drops a staged block | The restaging met a corrupt table, and the rebuild emptied the staging area. The block, an acknowledged write, was in an orphan file. It merged 0.2 s later, and reached every node. | A salvage resets the list of staged tips, as a restart does. With a restaging that drops its packs, at least 9 of the seeds 1 to 60 still fail this check. |
| 320891 | A tombstone is not purged | The check read the relay's forks once, just after a rebuild had marked the writer at sequence 2116. Its peers lowered that to 0 within 0.2 s, so the purger rightly skipped the tombstone at 1723. | The check reads the forks at each poll. |

Not examined: whether a relay that stays isolated after such a rebuild purges a tombstone that its peers take for ambiguous.

## Ten times the fleet

40,000 stores do not fit in one process: 4,060 take 19 GB. A first attempt at 600 relays was stopped after 9 minutes, and the
overlay remembers only 256 relay addresses anyway. A second, with 6 relays and 400 tablets at 2,500 writes/s, gave each relay
33 times its real uploads. The model that is kept has 200 relays, few writers, and one relay with its full 200 tablets.
