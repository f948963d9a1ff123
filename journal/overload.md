# A relay under overload

## Problem

In `reconnect-storm-1000`, offline writes took 5 to 8 s to reach a relay, and the fleet needed up to 21 s to converge. A relay with
300 subscribers stayed 30 to 47 s behind when it was short of CPU time.

Both earlier explanations were wrong or incomplete. The storm was put down to saturated test machines, but they were 8 to 49% idle.
The lag was put down to subscribers that wait for the token, but the logs showed almost no exclusive fetch. Profiles showed one
cause for both: a relay that falls behind does more work per block, and so falls further behind.

| Feedback | Evidence | Change |
|---|---|---|
| Followers that miss different pushes each need a pack of their own | 50% of the starved relay's CPU time | A. Missed pushes go in aligned groups of a power of two, with the subscriber's own blocks |
| A node restarts a stream whose packs wait in its own queue | 313 restarts in one run | A. Queued packs count as progress |
| Each commit wakes every sender, and then waits for the mutex behind them | Over 300 goroutines waited for it | B. Pushes wait while eight peers' packs do |
| Plans and backlogs for tablets fill the run queue | 34% and 29% of the relays' CPU time in the storm | C. They share half of the cores |
| Every relay sees its own load rise first, and sheds tablets | 295 changes of source in 5 s | C. An excess must last 4 s |
| A plan that starts before the tablet's upload does not know its head, and reads the links of the whole backlog | Plans still took 27% after C | D. In a storm a catch-up waits for its upload |
| Relays take a busy root for a stalled one, fetch from each other, and restart its streams | All 14 did within 10 s | D. A late stream says that it is working |
| The dials that an outage held fail together, and then back off | A tenth of the tablets connected after 1.2 s | E. Backoff counts from the start of the dial |

## The storm

Single runs with debug logs, on virtual machines with 8 cores. A run takes 8 minutes on 128 cores, so the changes were measured in groups.
The last row also has unrelated changes to the store and to the healing of partitions.

| Changes | Machines | Own writes on a peer, p50 and p99 | Visible in the first 15 s, p50 | End of writes to convergence | Copies on the worst relay |
|---|---|---|---|---|---|
| None | 16 | 1.9 s, 8.0 s | 22 s | 20.9 s | 1.29 |
| A, C | 16 | 1.2 s, 5.2 s | 16 s | 11.6 s | 1.01 |
| A to D | 32 | 0.8 s, 2.2 s | 3.0 s | 0.4 s | 1.01 |
| **A to E** | 16 | 0.6 s, 1.1 s | 9.6 s | 9.6 s | 1.01 |

Only now are 16 machines the limit: they are 2 to 14% idle, and a later run converged in 12.3 s on them and in 0.5 s on 32.
On 16, about 190 tablets are still shed during the storm, and 160 fetch from a standby.

The delay before shedding has a price. In `TestTabletsSpreadOverRelays`, 700 tablets with one seed are spread over 60 relays after 27 s, where
1,000 took 9 s. With 1,000 that test no longer ends under a limit of 20,000 open files: handshakes time out, probably since all tablets now move at once.

## CPU starvation

The 305 nodes of `overlapping-heads`, with 1,000 keys and 50 writes/s, on one machine with 8 cores. Busy loops run for 30 s, and leave
a relay 8% of a core, where it used 20 to 35%. Each figure is one run's p99 from write to visible, in seconds, during those 30 s and in the next 10 s.

| Changes | Two relays, 200 loops | Two relays, 400 loops | One relay, 200 loops |
|---|---|---|---|
| None | 31 / 7.3, 29 / 6.2 | 38 / 17, 30 / 4.9 | 33 / 8.7, 33 / 7.4 |
| A | 18 / 5.7 | 24 / 5.7 | 25 / 6.9 |
| A to C | 3.8 / 0.5 | 27 / 6.7 | 19 / 5.6 |
| **A to D, then with E** | 2.4 / 0.2, 1.8 / 0.1, 3.7 / 0.1 | 25 / 5.2, 18 / 3.9, 24 / 4.6 | 2.5 / 0.1, 19 / 5.2, 18 / 4.5 |

The first column is the reported case. In the harsher two, the relay can miss its keepalives for 3 s, and then its subscribers reconnect
together. The lag ends within 6 s of the starvation.

In three of the twelve runs above the last row, a relay received 1.11, 1.99 and 1.13 copies of each block, nearly all of the duplicates in the 10 s in which the
tree formed again. None of the nine runs in the last row exceeded 1.1.

Sharing packs alone (A) was expected to be enough, since compression dominated the profile. It did little, because commits were
still starved. Keeping 64 live packs instead of 32 was part of A, and was undone without a visible loss. Considered and not built: a merge hook that
does not take the replica's mutex.

## Lag made writes dearer

### Problem

On five machines with 8 cores, `relay-burst` needs more than the relay's machine can send, about 58 MB/s. The tablets then lagged, and a write grew from 117 B
to 219 B in the burst and 383 B after it. A lagging writer supersedes every version that is concurrent in its view, at 10 B each. Its parents have left the
stream's window of 2,048 hashes, and take 35 B each. So each late tablet made the others later.

### Options

| Option | Judgement |
|---|---|
| Each version once per pack | Not built. Tablets lag by different amounts, so their lists hardly overlap. |
| A larger window per stream | Not built. It takes megabytes per connection on the relay, and about 12 million lookups a second in a burst. |
| Dots | Not built. The receiver has no map from a dot to a hash, and a dot takes about twice the bytes of a distance. |
| **Back references: distances in the sender's log** | One encoding serves all streams. The relay keeps one index, and a receiver up to 7 MiB, only during a run. |
| Join blocks: the root links all heads once there are 16 | A prototype, measured below together with back references. |

### Results

Each row is one run. The machines differ up to twofold in speed, and their tunnels take CPU time. The 60 s are those for convergence.

| Variant | Machines | B per write: peak, burst, then 10 s and 15 s after it | On every replica in the burst, p99 | Within 60 s |
|---|---|---|---|---|
| Before | 5 | 117, 219, 319, 383 | over 102 s | no |
| Back references, first version | 5 | 118, 114, 119, 154 | 128 s | no |
| | 2 | 119, 184, 231, 247 | 279 s | no |
| The same with join blocks | 5 | 104, 104, 105, 104 | 88 s | yes, in 58 s |
| | 2 | 106, 150, 185, none | 271 s | no |
| **Back references, also shared in a backlog** | 10 | 119, 99, 108, 117 | 2.3 s | yes |
| | 5 | 119, 133, 103, 111 | 189 s | no |
| | 3 | 117, 129, 118, 118 | 202 s | no |

The first version encoded the references of a stored pack once per stream, and a tablet's own blocks cut a restarted fetch into private packs, each of which ended the run.

The wrong guess was that bytes were the whole feedback. They now stay flat, but an overloaded relay still spends more CPU time per write. In its profiles, 11 to 15% go to
index reads for parents from before the last checkpoint, up to 10% to searching a key's live versions in the memtable, and 7 to 23% to encoding references.
It then sends about 20 MB/s. These runs do not show a faster recovery than before, since the earlier one was cut short.

Join blocks remove the parents at their source, and gave the only run on five machines that passed. They also saved a tenth of the bytes at peak. They are not adopted yet:
the root would write blocks that no client asked for, which the simulator's model, the outbox and the history would all have to account for. They are the next thing to build.

### The violations in runs that did not converge

The runs on 3 and 5 machines also reported lost writes, gaps and repeated merges. The checker takes each final scan for a converged state, and 174 of 201 nodes on 5 machines were
still catching up. The other 27 had one digest per prefix, and the same record without those 174 scans violates only convergence. The "repeated merges" compared committed with
durable blocks in a sample taken during a catch-up; in the three nodes' earlier samples, such a difference of up to 767 blocks always returned to 0.

### CPU time per write under lag

The reproduction is `relay-burst` on one busy machine with 80 tablets, a burst of 40 s, and the relay throttled to 22% of a core for 50 s. It is bistable: at 30%, one run kept
up at 170 µs of the relay's CPU time per write, and the next fell 44 s behind at 282 µs. A counter showed the main cause: each block had its back references encoded 22 times.
Different floors account for a factor of 6.3, different pack boundaries for 2.4, and evictions from the pack cache for 1.35. Runs restart often, and each start has a floor of its own.

| Variant, one run each | Encodings per block | µs per write | B per write | Convergence | Kept |
|---|---|---|---|---|---|
| Parents from the index are cached, and a key's live chain is walked once per write | 22 | 352 | 143 | 31 s | yes |
| Also a reach of 0, or 2,048 times a power of 4 | 6.3 | 277 | 159 | 11 s | no |
| The same with a pack cache of 96 MiB instead of 32 | 3.2 | 225 | 167 | 10 s | the cache |
| The cache, and floors at multiples of 4,096; 74,000 writes instead of 105,000 | 6.0 | 308 | 137 | 24 s | no |
| **The cache alone**; 64,000 writes | 7.2 | 286 | 114 | 6 s | yes |

The last two runs had a load average of about 300, and do not compare with the others. The larger cache removed every repeated encoding of the same key, and saved a fifth of the CPU time
between rows two and three, for 80 MiB of peak RSS. Fewer floors trade bytes for CPU time, and bytes are what must stay flat; row two also fails `TestBackReferencesKeepLaggingWritesSmall`.
Index reads for positions fell from 6% of the profile, in a run with 50 tablets, to 1.5%. The single walk was not measured by itself.

With the kept changes, `relay-burst` with 200 tablets passed on five machines in one run: 73 s at p99 in the burst, 111 B per write, and convergence after 32 s.

The cost still grows with the lag. What would remove it is a run that survives a pack without the peer's own blocks, so that all streams have the same floor, or join blocks.

## The root's CPU time

With 60 relays at 250 writes/s, the root takes 46 to 57% of a core on rewritten values, and 51 to 63% on work orders, against a target of 25%. On work orders its profile has 20% in private packs that
omit a relay's own blocks, 12% in shared packs, 13% in edits, 10% in socket writes, and 5% in compressing each small upload again for the log.

| Change | Effect | Kept |
|---|---|---|
| A received pack of up to 4 KiB is stored uncompressed until the checkpoint | Decoding falls from 7% of the profile to 3% | yes |
| Up to one block in 64 goes back to the relay that sent it, so that the pack is shared (commit bea8e40) | Private packs fall from 16% of the profile to 6%. The root takes 44.5% and 46.5%, against 56.8% and 46.5% on the same machines. | no |
| Join blocks | 45%, 47% and 56%, against 52%, 58% and 63%, on saturated machines | no |

The echo makes every relay receive 1.5% of all blocks twice, which is half of what the scenarios allow for all faults together, and it does not reach the target.

### Fewer pushes

At 25 pushes a second to 59 relays, the root made 1,500 socket writes and about 225 private packs a second. A longer interval alone would add to the wait at the next relay, whose own
interval of 300 ms has another phase. So that relay now moves each push to the nearest arrival from the root, by up to 50 ms, and the two waits overlap.

A push of 100 ms omits a block for a third of the relays, and those packs are 2.5 times as large. A zstd section may consist of several frames, so each block's values are compressed once against the
dictionary, and a private pack concatenates them. The format is unchanged. Uncompressed private packs were estimated to add half to the bytes between relays, and were not built.

| `relays-60` on one busy machine, single runs | Share of a core | ms per write | B/s through the root |
|---|---|---|---|
| Before | 35.3%, 29.6% | 1.40, 1.18 | 2.30 M, 2.27 M |
| 100 ms, and frames per block | 25.7% | 1.02 | 2.42 M |
| **Also one digest per shared pack** | 21.5% | 0.86 | 2.29 M |
| Work orders, 60 tablets, in the profile's 15 s: before, after | 34.5%, 26.3% | 1.42, 1.08 | |

The runs differ by more than the digest's 2% of the profile. The interval has no valid figure by itself, since relays changed their source in those runs. At load averages of 240 to 330, three runs with it lagged by 30 s or more,
with local writes that took 0.1 to 0.9 s; no run without it was made above 190. Latency therefore comes from `go run ./cmd/fleetsim -tablets 120 -duration 5s`: p50 fell from 228 to 213 ms,
and p99 on the last replica from 511 to 482 ms. The root's messages fell from 1,581 to 715 a second. The price is that a reader on a relay sees a write up to 60 ms later.

### What remains

In `fleet-4060`, before this change, the root's profile had 68% of a core. The unit costs in it give this bound:

| Work per second | Unit cost | Share of a core |
|---|---|---|
| 250 uploads of one block: read, decode, commit, fsync, tick | 0.7 ms | 18% |
| 250 blocks compressed for each class of subscribers | 0.3 ms | 8% |
| 590 writes to relays and 220 to its 67 tablets, with TLS and the wake-up | 50 µs | 4% |
| 31,000 blocks in stream headers | 1.7 µs | 5% |

That is 35% without any private pack, so this design cannot reach 25% on those machines. A tree in which the root has about eight children would batch the uploads too, and add a hop.
