# When may a replaced disk serve?

## Problem

A wiped or restored node served once it had merged the heads of the peers in reach. In 2 of 25 runs of `audit`, a tablet then
returned older values than before: it had shown blocks from one side of a partition, and caught up from a relay on the other.
`audit-partitioned-disks` provokes that, with over 2,000 violations in a run.

The disk remembers nothing, and the device may have been connected to any relay. No rule is both exact and available: one that
waits for every relay lets one closed depot stop all restores.

## The first design, in commit fbfa372

| Option | Verdict then |
|---|---|
| Wait for as many blocks as peers remember the device having | Not enough alone. The peers that know the number are on the other side too, and a count says nothing once both sides have written. |
| Wait only for the relays that the device was last connected to | A tablet fails over during the partition, where this side cannot see it. |
| Delay only while a relay is known to be lost | A silent loss takes up to 25 s to notice, and a slow link is no loss at all. |
| A barrier for every node that is not ready | A new tablet has shown nothing, and would wait whenever any of 60 relays had just failed. |
| A barrier in the relay for known devices, for at most 5 minutes | Built. No backwards read in `audit-partitioned-disks` or `audit-random-disks`. |

A first version never became ready from a relay that it reached late: the set of peers to wait for froze 5 s after the first
contact, even if that was a tablet. The simulator's check also found nothing in a build without the barrier, in 400 seeds. A tablet's
standby carries its blocks across nearly every random partition, so the simulator now cuts both together, and that build fails.

The timeout was wrong: a wiped tablet served a value older than one that it had acknowledged, and no scenario lasted long enough to see it. Three tables also
recorded what a device had announced, each with its own merge rule. A lost `hello` lowered a counter, a quick reconnect broadcast a zero, and one table had no limit.

## One table

A mark is (epoch, merged count, run). It merges by maximum, and only a finished recovery raises the epoch. The maximum alone is not enough: a rolled-back
tablet that writes offline passes its old count. So `hello` carries the count at the start of the run, and a run that the mark proves to be rolled back does not replace the mark's run.
At first a peer ignored such a run altogether. A simulator with frequent restores then returned a relay to an image of that run, with 806 blocks against a mark of 82,
and the relay served without 3 blocks that it had announced. Each count of that run now raises the mark's, under the earlier run's ID.

Asking all relays for the mark at each connection would be exact, but would add a round trip between relays to every normal restart. Relays share it when a session ends.

## Who runs the barrier

| Option | Verdict |
|---|---|
| The relay, as before, without the timeout | Not built. It waits for ever for a relay that it is not connected to, as with `--discovery=false`. It keeps a waiter per device, and the device cannot name what it waits for. |
| The device asks each relay, through the tree | Kept. Nobody else keeps state, and it works behind other tablets. It costs the device one answer per relay. |

## The timeouts

| Was | Now |
|---|---|
| 5 minutes for a lost relay, in three places | Until it answers or is revoked. |
| 10 s for the remembered block count | Until the count is reached, or every device has answered. The mark excludes unreplicated writes, which never return. Above 32 tablets only the count ends it. |
| 15 s for the parents of salvaged writes | Until a pass finds all of them staged and the sweep has ended. The targets then contain every parent that exists. |
| 15 s for a peer that has left | None on a tablet if that peer remembers it. It stays on a relay: one of its tablets is always leaving with unsent writes, and the count still guards it. |
| 2.5 s and 5 s for peers to connect | Kept. They wait for peers that nobody has named. |
| 0.7 to 5 s at a normal start, for a peer to report a disk image | Kept, since a tablet must start offline. |

The last row is why a restart can take more than 2 s. From SIGKILL to the first read, three runs each on a shared machine, with two relays as seeds:

| Links | Before | After |
|---|---|---|
| Both sound | 0.04 to 0.08 s | 0.08 s |
| Both accept and stay silent | 2.03 s | 2.03 s |
| One sound, one silent | 5.03 s | 2.02 s: the sound one's bytes no longer count as an answer of the other |
| Both stall in the handshake | 5.03 s | 5.03 s |

A shorter wait would serve a rolled-back image while a peer is in reach. Skipping it when the machine has not rebooted would miss a restored volume.

## Sharing the table

Each relay sending all of its records to all others on each connection would cost an emptied relay 59 copies of 200 kB. Flooding along the tree would repeat the table at each
change of root. Instead the reporter sends changes to its neighbours, and each relay compares bucket digests with one neighbour a second, and only after a change.
Counts that change while a device stays connected are sent once per 15 ms times the fleet's size.

With 60 tables, 4,000 connected tablets and 250 writes/s, a relay receives 5.8 kB/s of records and digests, without framing (`TestFullFleetCostsARelayFewBytes`).
An idle mesh sends nothing. Listing 4,060 devices takes 2.3 ms on a shared machine.

## Wrong guesses

- A relay republished the record of a tablet that had left it whenever it learned a higher mark, and so overwrote the new relay's report. A seeded test of the tables found it.
- The machine skipped its last step if the phase changed during the fsync of the ready state. A third of twelve parallel runs of one test hung.
- A relay that had prepared a directory stayed in the table of every copy, and no wiped device became ready. The relays of another device's table are now dropped.
- An emptied relay that reaches only tablets must learn that other relays exist, so each relay names one to its tablets.
- `?wait=relay` on a relay starved while the other relay trailed a tablet, since only the writes that no peer had confirmed were asked about.

## A rebuild must not forget the fleet

The device table is in the index, which a rebuild at `Open` discards. A review showed the result: beside one tablet that had never met it, a pruned node counted
as new, served without a key that it had shown, and reissued five writes that its relay had. A rebuild in a running node kept the table, and had the opposite fault. It waited for every relay,
so one relay that had stopped before the tablet first joined blocked it for good.

| Option | Verdict |
|---|---|
| Move the whole table out of the index | Not built. A relay changes thousands of records a minute, and only the fleet view needs them. |
| Keep the own mark, and wait for every relay | It fixes the wrong answer and leaves the stall. |
| Keep the own mark and the source relays in one small file | Built. A new source is saved before its first block is merged, and the counts every 5 s. |

Whatever a node has shown came from a direct peer or from itself, so its direct relays and those of its direct tablets hold it. That argument fails in four cases, which
fall back to every relay: the file is a copy, a full disk has refused a new source, a peer has a mark of a later run than the file's, or a source relay has lost its own disk or is revoked.
The watermark had to tell a salvage from a copy for this, since both leave a log that is shorter than the watermark. The list never shrinks, so a tablet that has toured every depot waits for all of them.

## Relays that are restored together

Three relays were restored from backups while one tablet had the later writes. The relay with that tablet waited for it, but answered the others at once with its old heads, and they served old values.

| Option | Verdict |
|---|---|
| Count only ready relays in the barrier | Relays that recover together would wait for each other for ever. |
| Hold the answer back until the ready peers' targets are reached | Not built. A new tablet beside a ready relay would wait for a recovering one, for as long as that takes to refill. |
| Answer at once, marked as provisional, and announce when that ends | Built. Only the barrier, and a node that has met no peer that was already ready, need the final answer. A peer that becomes ready later does not count: in the simulator a new tablet took its history from a restored relay, and then released that relay, which served without 184 blocks that its neighbour was still receiving. |

An answer becomes final through ready peers alone, so no cycle of waits can form. The rule therefore reaches one hop: a restored relay that nobody remembers, and that is two recovering relays
away from the tablet, serves as a new device would. A relay with a mark asks every relay, at any distance.

A relay with a full disk stays provisional for as long as the disk is full. Another relay asked it every 8 s through three tablets, and got the same 406 heads each time: 749 B/s per idle link.
A longer interval would delay readiness. Instead the request now describes the answer that the origin has, and the device is silent until it has a better one. The same holds for a target that a hole hides.

## Unreachable targets

A new device may serve without a target that is unreachable. That used to be inferred: some peer had reported a gap for 3 s, and no peer had offered the block yet. So a new relay served 128 of 1,506
blocks beside a peer that had them all and had not answered yet, and a new tablet served early because a peer could not look up a format 1 block. Now only the target's own peer can make it unreachable, by naming a block that it cannot send.

## Targets that a lookup cannot find

Nodes stayed `joining` for good when a target's head was a forked block inside one of their holes. All targets were discarded after each installation of state, but not when a fork became known.
Discarding them then too cured the two known seeds, but the new answer can name the same head if the peer has not caught up yet. Now a target whose head has an unknown status is requested again whenever its peer announces other heads.

## Duplicates after a partition

The new scenarios showed relays receiving the other side's backlog two or three times. The first guess was an echo from the
subscribers. Equal counts on a root and its subscriber gave the cause: two relays of one side joined the other tree at two
nodes, and each of those pushed the backlog to the other. Tablets that change sides do the same.

| Option | Copies on the worst relay in `audit-random-disks` | In `audit-partitioned-disks` | Convergence in the former |
|---|---|---|---|
| Neither | 1.08, 1.09, 1.14 | 1.03, 1.04, 1.09 | 0.4 to 3.5 s |
| Wait 2 s for a connection to the root itself | 1.03, 1.03, 1.04 | 1.01, 1.05, 1.07 | 2.0 to 4.8 s |
| Ask before pushing a catch-up of 128 blocks by other authors | 1.01, 1.02, 1.04 | 1.01, 1.02, 1.02 | 6.4 to 6.7 s |
| Both. Kept. | 1.01, 1.01, 1.04 | 1.00, 1.02, 1.05 | 1.5 to 3.5 s |

## A relay from a disk image

Dropping every relay of another device's table assumed that the copy asks its peers for the relays. A disk image under a new name starts ready and asks nobody.
In simulated runs such a relay reached only tablets, told a wiped tablet that it was the only relay, and that tablet served without 21 of its own writes.
A ready directory now drops only its previous owner, which it cannot tell from an old name of its own.

Tablets could name their relays to each relay, which would also spread a new relay that only tablets have met. That was rejected without a measurement: one faulty tablet could then
add relays that never answer, and block every replaced disk in the fleet. It would also only narrow the case, since the tablet may meet no second relay in time.
The simulator's check assumed that all relays know each other, which a clone breaks. It now excuses a relay that a clone has kept unknown to the device and to all its relays.

## A relay that was ready without its table

In seed 179679 of 2861682 a wiped relay got the other relay's heads, and lost that link before the first exchange of the device table. It reached the target through a tablet and became ready.
A wiped tablet then found no mark there, and served without 29 blocks that it had shown. The run also had a clone, which played no part.

| Option | Result |
|---|---|
| Give a mark to each tablet that the answer names | Not built. The answer names at most 32, and includes tablets that have never served. |
| Treat every unknown device as replaced until the table is complete | Not built. Relays that only tablets connect never exchange it, so their new tablets would always wait for all relays. |
| Send the summary before the request, and the answer after the differing records | Chosen. It needs no wire field, and a repeated request transfers only the buckets that still differ. |

An answer that tablets have forwarded still brings no marks.
