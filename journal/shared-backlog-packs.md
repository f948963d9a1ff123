# Shared backlog packs

## Problem

When 300 of 1,000 tablets returned with 15,000 offline writes, the others saw a write after 89 s at p99, and stayed 5,000 blocks behind. Counters on one relay showed that
its log had grown by 28,000 blocks while it encoded 172,000, and that a fifth of the delivered blocks had whole values. [The bug's file](bugs/late-branch-starves-live-tablets.md) has the causes.

An edit costs a relay about 50 µs, and a compact pack 60 µs per block. So 15,000 late blocks need 2 CPU seconds if each is encoded once. The link needs 1 s for their 1.5 MB.
A tablet needs about 85 µs per block, so a test machine with five tablets per core needs 6 s or more.

## Design

| Question | Choice | Alternative |
|---|---|---|
| Where a backlog's packs end | At multiples of 256, or else of 64, 16, 4 or 1. All sizes are cached, so a pack that is too large for one connection serves the others. | A larger first pack leaves no progress on a short connection. Only packs of 64 would save about 2 s of encoding in the first case, and by estimate cost as much in sends. Not built. |
| A start inside a stored segment | Shared single packs | The rest of the segment as one group, which was encoded for each start. Removed. |
| A tablet's own blocks | They stay in a pack, up to 16 of them and one block in 64. A new connection finds them by their author. | Packs of 64 around each hole. Both are measured below. |
| The bulk slot | Only the sender that encodes a pack takes it, and a plan only after four steps without a result. | No slot for followers: their 67 goroutines starved the editor. |
| Edits that are not ready | A cellular tablet waits, while the editor keeps up a minimum rate. Complete segments stay in memory until they are sealed. | Whole values have 2.5 times the bytes, and are compressed once more. |
| The base of a late edit | None, if another writer's later version may hide a conflict | A base whenever the relay's value cache has it. A tablet that joined by state would request thousands. Not built. |

## Results

`late-uploads-stall-depot`, with the same 15,000 late writes made in 46 s, on 16 idle cores. Each column has three runs, except the last, which has two. Times count from the return, in steps of 3 s.

| | Before | With own blocks | Without them |
|---|---|---|---|
| Write to visible at p99, all tablets | 19.9, 19.7, 16.5 s | 15.9, 13.6, 13.1 s | 15.7, 18.3 s |
| Nine in ten live tablets lack under 1,000 blocks | 27, 30, 18 s | 21, 18, 18 s | 24, 30 s |
| Relay's CPU seconds in 35 s | 36, 38, 32 | 29, 27, 29 | 34, 37 |
| Bytes per block of a live tablet | 180, 116, 107 | 111, 103, 104 | 112, 111 |
| Most copies of each block | 1.010 | 1.003 | 1.000 |

So the own blocks stay. The 105 tablets need about 200 CPU seconds for that return, which is 13 s on those cores.
On 1,000 nodes, in one run each, visible at p99 fell from 89 to 27 s, together with other changes of that hour.
A single tablet pays little for the alignment. In `bench orders --writes 600000` at 5 Mbit/s, one run each, a minute away took 0.64 MB before and after.
Five minutes, by layers, took 3.11 and 3.13 MB, and with a cut every 3 s, 3.17 and 3.23 MB.

The steps, in `late_branch_starves_live_tablets` with 0.3 of a core. Each row is one run on a busy machine, and adds to those above. From the second row on, the relay offered no layers.

| Change | Current after | Blocks with whole values | Bases requested |
|---|---|---|---|
| Aligned packs, own blocks, no slot for cached packs and short plans, a wait for edits | 44 s | 268,000 | 19,000 |
| Followers take the slot to encode | 52 s | 186,000 | 34,000 |
| Editor steps of 256 blocks | not in 60 s | 211,000 | 29,000 |
| No base where a conflict may be hidden | 43 s | 0 | 2,900 |

With layers offered, that build took 56 s. Sealing then took 8% of the relay's quota while tablets waited for edits, so it now waits for the editor.
That gave 53 and 32 s, which is within the noise of that machine. The case therefore has little margin there: the relay is at its quota throughout, and building layers takes 13% of it.

## Wrong guesses

- **That the relay's encoding was all.** With shared packs, tablets spent two thirds of their CPU time in searches for bases. A cut during a request then turned the next connection to whole values.
  An exact record of superseded versions showed that 30% of the bases which the editor had checked in the index were wrong. The old editor had hidden some of that by skipping ahead.
- **That only a resolved conflict is hidden.** Two rules based on that changed nothing. A relay's upstream lacks the late branch for seconds and goes on editing the key, so both live versions follow the late edit.
- **That a timeout per step detects a slow editor.** Steps just below it would have held all tablets to 128 blocks a second.
- **That the size estimate of a starved connection must change.** With aligned packs it caused under 1% of the encoded blocks. A tablet cannot tell starvation from a cut in its first pack, so its rule stays.

## Reusing encoded packs

A trace of `late_branch_starves_live_tablets` showed that the relay encoded each live block about ten times: for each tablet with an own write in the push, and for each one that had missed pushes after a cut.
A sender now prefers the longest cached pack that starts at its position, unless that is under an eighth of what it would encode. `TestCatchUpReusesThePacksOfMissedPushes` shows it.
In the other case, a third of the relay's time went to [values that tablets requested](bugs/tablet-drops-layer-with-its-bases.md).

On four saturated cores, the ratio of `late_branch_is_encoded_for_each_tablet` was 2.00 to 2.22 in three profiled runs before, and 1.92, 1.90, 1.38, 1.68, 1.57, 1.40 afterwards.
Six more runs on shared cores gave 1.24 to 1.81 with 456 to 739 cuts, and just over 2.50 with 869, so the case keeps its marker.

**Not kept:** own writes in pushes that are on time, up to one block in 128. Together with the reuse, that cut the encoding of live blocks from 0.73 to 0.22 CPU seconds in 10 s.
But tablets got 1.005 copies in a fleet without faults, which must deliver each block once. With it, the starving case passed five of six runs on four cores.
The sixth ended before its measurement, since the office lacked writes after 90 s. In a traced run with that result the case's own writes had queued behind starved tablets.

## Why the office lacks writes after 90 s

That step of `late_branch_starves_live_tablets` waits until the office has the late writes **and** all but 250 of the writes that the load has issued. Three traced runs, on four cores of a machine with a load of 150 to 210, separated the two.
The relay had all late writes 30 to 45 s after the return. But the load's 24 threads fell 3,900 to 7,800 writes behind, and nine tenths of their time went to writes at the office, not at tablets.
Those took 0.03 s before the return and up to 1 s after it, while a probe's fsync on the shared disk took 4 to 700 ms. In 31 of 34 stack dumps the office's batch waited for an fsync:
14 for that of the log, 13 for that of the journal, and 4 for the background's. None waited for a lock of a catch-up. In one run the queue still grew after the sampled tablets were current.

**Not kept:** the fsync of the next batch's log during that of the journal. It cannot overlap, since a commit first syncs the journal and reserves space in it, under the mutex that the fsync holds.
That needs another locking of the journal. **Not explained:** a returning writer's upload made no progress for 10 s and more.

## What stands in the way

- **A block is encoded three or four times**, not once: in a stored segment, in packs of 256 and of 64, and at the ends of pushes. That no longer grows with the tablets.
  One encoding for all would need packs that decode without their predecessors, at 55 B per write instead of 31.
- **A live push with a tablet's own write is encoded for that tablet.** That is about 150,000 blocks in the 35 s above, where each tablet makes 1% of all writes, and most of the relay's 0.55 cores afterwards. In a fleet of 4,000 it is one more encoding.
- **Conflicts have no base.** Those are 55% of the edits above, since the workload has 20,000 keys with Zipf's distribution.
- **On 1,000 nodes the test machines were 85 to 97% busy** during the return, and the root changed twice. Relays then lagged each other by up to 6,500 blocks for 10 s.
  In a return every relay has uploads that the others lack, so on busy machines relays blame their sources, and each change restarts a stream.
  A rule that blames no source while a node merges 1,000 blocks in 2 s did not help, and was not kept. With 14 relays and 150 tablets on 16 saturated cores, visible at p99 was 30.6, 24.7 and 27.0 s
  with it, and 31.1, 29.2 and 25.5 s without it. Relays changed their source 87 to 132 times either way, so most changes come once delivery has slowed.
