# Where the time goes in the whole fleet

## The question

`bench orders` times one tablet on one relay. How long does the main job take when 4,000 tablets return to 60 relays together, on 2 million work orders, and what do they wait for?
One machine cannot answer that: following the live writes alone takes 4,000 tablets about 200 cores.

## The job

[`bench fleet`](../bench/README.md#the-whole-fleet) runs 60 relays and 4,000 tablets as real processes, on the default history of `bench orders`: 14.8 million writes to 1.98 million keys.
Links have a round trip of 100 ms, and a tenth of them are cut every 3 s on average. The tablets that are current make 250 edits a second throughout, from 15 s before the others return.

| Away | Tablets | Links, Mbit/s | Smallest encoding, MB | The limit, s |
|---|---|---|---|---|
| Online | 400 | 5, 20, 100 | | |
| 5 minutes | 2,200 | 5, 20, 100 | 2.3 | 4.0, 1.2, 0.5 |
| 1 hour | 1,000 | 5, 20, 100 | 17.3 | 28, 7.2, 1.7 |
| 12 hours | 280 | 20, 100 | 170 | 68, 14 |
| Empty | 120 | 20, 100 | 266 | 107, 22 |

A tablet's limit is three round trips, plus its link's time for the smallest encoding of its backlog that has been measured. All links work in parallel, so **the job's limit is 107 s**.
Half of the tablets could be current after 4 s, and 90% after 28 s. A relay would send 1.7 GB in all. Sending stored bytes costs about 5 ms per MB, so its cores are no limit.
Long absences at 5 Mbit/s are left out, since they would only wait for their links for 5 to 7 minutes.

The machines are virtual, on shared AMD EPYC hosts, and their traffic passes through tunnels. Each relay has one to itself. **Tablets share machines, which real ones do not**: the share
"queued for a core" is almost entirely caused by that, and so is part of the extra work of a tablet that is slow for that reason. They also share a warm page cache, which favours them.
Each table is one run.

## With downloads by key ranges: 2bb644c1

Relays have 4 cores. 21 tablets share each of 178 machines with 5 cores, and of 12 with 8.

**The job did not finish.** The writes ended after 420 s, which is 3.9 times the limit, and 379 of 3,599 returning tablets were not yet current then.

| Phase | Tablets | 50% had finished, s | 90% | The last | Link full | Computing | Queued for a core | Disk | Without a peer | Waiting for the relay |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 3,599 | 1.1 | 1.6 | 5.5 | 1% | 12% | 86% | 0% | 1% | 0% |
| Connect | 3,599 | 1.1 | 1.6 | 5.5 | 1% | 6% | 55% | 0% | 37% | 0% |
| Download, of blocks or state | 3,599 | 75 | 348 | over 420 | 16% | 13% | 48% | 0% | 2% | 21% |
| Installation | 1,400 | 160 | over 420 | over 420 | 1% | 51% | 48% | 0% | 0% | 0% |
| Last blocks | 1,400 | 173 | over 420 | over 420 | 4% | 28% | 63% | 0% | 1% | 3% |
| **Current** | 3,599 | **75** | **over 420**; 89.5% were | **over 420** | 15% | 15% | 49% | 0% | 2% | 19% |
| The limit | | 4 | 28 | 107 | | | | | | |

The shares are of the tablets' time up to 420 s. Most tablets had connected before their API first answered, so those two phases end together.

| Away, on machines with 5 cores | Current, s: 50%, 90%, last | The same with 8 cores, 50% | Limit, s | MB | CPU, s | Link full | Computing | Queued | Without a peer | Waiting for the relay |
|---|---|---|---|---|---|---|---|---|---|---|
| 5 minutes, 5 Mbit/s | 54, 77, 183 | 31 | 4.0 | 3.7 | 16 | 10% | 12% | 76% | 0% | 1% |
| 20 Mbit/s | 54, 75, 175 | 31 | 1.2 | 3.7 | 16 | 3% | 13% | 83% | 0% | 1% |
| 100 Mbit/s | 54, 74, 145 | 30 | 0.5 | 3.7 | 16 | 1% | 14% | 85% | 0% | 1% |
| 20 Mbit/s, cut | 133, 175, 255 | 58 | 1.2 | 5.2 | 35 | 2% | 16% | 74% | 2% | 7% |
| 1 hour, 5 Mbit/s | 152, 189, 290 | 126 | 28 | 40 | 30 | 40% | 9% | 37% | 0% | 15% |
| 20 Mbit/s | 149, 186, 287 | 124 | 7.2 | 39 | 30 | 10% | 12% | 60% | 0% | 18% |
| 100 Mbit/s | 153, 191, 282 | 122 | 1.7 | 40 | 29 | 2% | 13% | 64% | 0% | 21% |
| 20 Mbit/s, cut | 294, 400, over 420 | | 7.2 | 45 | 35 | 6% | 11% | 28% | 13% | 43% |
| 12 hours, 20 Mbit/s | over 420 | over 420 | 68 | 339 so far | 121 so far | 32% | 22% | 29% | 0% | 17% |
| 100 Mbit/s | over 420 | over 420 | 14 | 338 so far | 106 so far | 6% | 24% | 34% | 0% | 35% |
| 20 Mbit/s, cut | over 420 | over 420 | 68 | 167 so far | 50 so far | 18% | 10% | 20% | 11% | 40% |
| Empty, 20 Mbit/s | over 420 | | 107 | 425 so far | 106 so far | 40% | 16% | 27% | 0% | 16% |
| 100 Mbit/s | over 420 | over 420 | 22 | 480 so far | 118 so far | 9% | 22% | 32% | 0% | 37% |

| Relays, up to 420 s | Median | Highest |
|---|---|---|
| Cores computing, of 4; the rest is idle | 2.09 | 2.40 |
| Samples with a thread in disk wait | 2% | 7% |
| Sent, Mbit/s, on a network that carries over 400 | 76 | 110 |
| Peak RSS, MiB | 761 | 836 |

| Single requests, ms | p50 | p99 |
|---|---|---|
| A write is acknowledged: before the return; during it | 3; 6 | 32; 134 |
| It is visible on one current tablet with a sound link | 323; 380 | 538; 871 |
| It is visible on all of them, against a target of 1,200 at p99 | 465; 1,080 | 856; 10,470 |
| The same during the return, without two machines whose hosts took up to 56% of their CPU time | 935 | 3,130 |

### Why the last ones were last

They had more work, and waited for their relays. All but 13 of the 379 were empty or 12 hours away. Those 13 were an hour away on links that are cut.

1. **The relays were saturated.** Snapshots get half of a relay's cores, and every relay used those two from the first second to the last. In ten profiles, 60% of the CPU time produced chunks.
   With 8 cores for the tablets, the time of an hour away fell only from 149 to 124 s, and the wait for the relay rose from 18% to 42%. So the test machines are not the main cause there.
2. **Tablets fled from one saturated relay to the next.** The 1,400 downloads changed their sender 3,943 times because it was slow, and relays evicted a pinned view under a download 961 times.
   An hour away took 39 MB, where one tablet on an idle relay takes 33 with a smaller history.
3. **A cut halved the rate.** Tablets that were 12 hours away had received 167 to 209 MB on cut links, and 338 MB on sound ones. They had a peer for over 85% of the time, and waited for it for 40% to 50%.
4. **A tablet that was 5 minutes away was slow because it shared a machine**, and because it used 16 s of CPU time where its catch-up needs 5. Most of the rest is the next finding.

### Every start scanned all keys

A tablet that has pruned its log forgets old names in a scan of its index, and kept the progress of that only in memory. So each start repeated the scan, during the catch-up:
15 to 25 s of CPU time for 2 million keys. No earlier benchmark had shown it, since a tablet has a second core for it, and is current before it ends.
A scan of more than one step now saves its progress as a setting of the store. Two thirds of its time are one index seek for each key, which remain: it runs about twice an hour at the peak rate.

### What held

The mesh of 60 relays kept one root throughout. A relay changed its source at most 7 times, with its start. All 109,810 writes were acknowledged and merged, and 35,488 of 580 million received blocks were duplicates.
A tablet's peak RSS was 97 MiB in the median, and at most 115. An online tablet used 4% to 7% of a core and 10 kB/s.

All relays and 3,715 tablets ended with the same heads and the same 33,062 records of one depot. All relays and 172 tablets were compared in all 1,984,066 records; two more such scans were interrupted.
The other 284 tablets had not caught up when the run ended, so **their final state is unverified**. One tablet did not start, since the benchmark gave it a port that was in use.

### Wrong guesses

- The machines were sized for 6 s of CPU time per tablet that is 5 minutes away, and for relays that share their chunks as they do for six tablets. A rehearsal with 42 tablets showed the first error, but not the second.
- The first relays advertised `127.0.0.1`, which a peer on another machine replaces with the address that it observes. They now advertise `localhost`.

## With layers: ce247c76

The next question was whether [layers](../docs/layers.md), which a relay sends as it stores them, bring the same fleet to its links' limit.

Relays have 4 cores again. **The tablets had fewer cores than in the first run**, for lack of machine time: 23 or 24 share each of 160 machines with 4 cores, and of 10 with 8.
That was too few. The machines with 4 cores were idle for 1% of the time, and each tablet on them had 0.15 cores. So the two runs compare the relays and the downloads, but not the job's time.

**The job did not finish.** The writes ended after 230 s, and 1,345 of 3,600 returning tablets were not yet current then. All of those were on the smaller machines.
**The 210 tablets on the larger ones were current after 172 s, which is 1.6 times the limit.** They used the same relays as the others, and are the best estimate for tablets with cores of their own.

| Phase, all machines | Tablets | 50% had finished, s | 90% | The last | Link full | Computing | Queued for a core | Disk | Without a peer | Waiting for the relay |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 3,600 | 1.8 | 4.1 | 10.4 | 1% | 8% | 90% | 0% | 1% | 0% |
| Connect | 3,600 | 1.8 | 4.1 | 10.4 | 3% | 5% | 59% | 0% | 33% | 0% |
| Download, of blocks or layers | 3,600 | 149 | over 230 | over 230 | 11% | 7% | 82% | 0% | 0% | 0% |
| Installation | 3,066 | 175 | over 230 | over 230 | 1% | 11% | 88% | 0% | 0% | 0% |
| Last blocks | 3,066 | 218 | over 230 | over 230 | 1% | 9% | 90% | 0% | 0% | 0% |
| **Current** | 3,600 | **205** | **over 230**; 63% were | **over 230** | 8% | 7% | 84% | 0% | 0% | 0% |

A tablet that takes layers several times ends a phase with the last of them. The rows of the installation and the last blocks include every unfinished tablet.

| Phase, machines with 8 cores | Tablets | 50% had finished, s | 90% | The last | Link full | Computing | Queued for a core | Disk | Without a peer | Waiting for the relay |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 210 | 1.0 | 1.6 | 2.2 | 2% | 20% | 77% | 0% | 1% | 0% |
| Connect | 210 | 1.0 | 1.6 | 2.2 | 0% | 5% | 35% | 0% | 59% | 0% |
| Download, of blocks or layers | 210 | 36 | 67 | 136 | 38% | 12% | 49% | 0% | 0% | 0% |
| Installation | 98 | 41 | 119 | 136 | 2% | 21% | 69% | 8% | 0% | 0% |
| Last blocks | 98 | 43 | 128 | 172 | 6% | 24% | 66% | 0% | 0% | 4% |
| **Current** | 210 | **36** | **77** | **172** | 35% | 13% | 51% | 0% | 0% | 0% |
| The limit | | 4 | 28 | 107 | | | | | | |

The shares in that table are up to its 90%. The next one has medians. *Alone* is a rehearsal of five tablets and two relays on one machine with 8 cores.

| Away | Limit, s | Current alone | With 8 cores | The same by key ranges | With 4 cores | First download ends, all machines | MB, with 8 cores | CPU, s, with 8 cores |
|---|---|---|---|---|---|---|---|---|
| 5 minutes, 20 Mbit/s | 1.2 | 3.4 | 33 | 31 | 225 | | 3.4 | 15 |
| 1 hour, 5 Mbit/s | 28 | | 53 | 126 | 119 | 46 | 27 | 8.7 |
| 20 Mbit/s | 7.2 | 12.4 | 18 | 124 | 91 | 13 | 27 | 5.5 |
| 20 Mbit/s, cut | 7.2 | | | | 164 | 18 | | |
| 100 Mbit/s | 1.7 | | 15 | 122 | 116 | 7.7 | 27 | 5.1 |
| 12 hours, 20 Mbit/s | 68 | | 88 | over 420 | over 230 | 82 | 198 | 35 |
| 20 Mbit/s, cut | 68 | | 98 | over 420 | over 230 | 95 | 199 | 40 |
| 100 Mbit/s | 14 | 18.2 | | over 420 | over 230 | 24 | | |
| Empty, 20 Mbit/s | 107 | | 129 | | 224 | 122 | 296 | 28 |
| 100 Mbit/s | 22 | 26.2 | | over 420 | 179 | 35 | | |

| Relays, up to 230 s | Median | Highest |
|---|---|---|
| Cores computing, of 4; the rest is idle | 0.79 | 1.15 |
| Samples with a thread in disk wait | 3% | 12% |
| Sent, Mbit/s: on average; in the first 15 s | 91; 408 | 152; 649 |
| Peak RSS, MiB | 651 | 816 |

The machines' tunnels carried 300 to 900 Mbit/s in bulk copies, so they may have slowed the fastest links in the first 30 s.

| Single requests, ms | p50 | p99 |
|---|---|---|
| A write is acknowledged: before the return; during it | 4; 30 | 53; 676 |
| It is visible on one current tablet with a sound link | 303; 517 | 577; 7,816 |
| It is visible on all of them, against a target of 1,200 at p99 | 623; 65,965 | 1,454; 112,618 |

Before the return there were only 30 traces, so that p99 is their maximum. During it, writers and readers alike were short of CPU time, so **this run does not measure the target**.

### Why the last ones were last

On the machines with 8 cores, the last ones were empty, on 20 Mbit/s, and had their links full for 77% to 90% of the time. Everywhere else the cause was the tablets' CPU time.

1. **The relays are no longer a limit.** They used 0.8 cores instead of 2.1, no tablet waited for them, and the first downloads on links of 5 and 20 Mbit/s ended within 1.1 times the time of their bytes, or 1.2 times for the shortest.
   A cut every 3 s added 14% to 33% to that, instead of doubling it.
2. **Five minutes away is now the worst case.** The relays offered those tablets no layers at first, also in the rehearsal, so 2,200 of them began to restore 79,000 blocks each, which takes one alone 5 s of CPU time.
   That filled the machines, and so delayed the installations of the others. The layers of so short an absence, with their model, are about as large as its blocks, and the choice considers only bytes. That is the likely cause; it was not traced.
3. **Blocks cost more after layers.** In six profiles of tablets that had been an hour away, 56% of the CPU time read the bases of edits from layer files, and 33% loaded their pages.
   With 8 cores such a tablet then used about 10% of a core for the live writes, and one that had been online about 5%.
4. **A tablet with 0.15 cores hardly gains on the fleet.** Its last blocks take so long that the relay offers layers again: 1,004 tablets installed two to five times. 818 of those that were 5 minutes away were still downloading after 230 s.
5. **A start still costs more than its catch-up.** An online tablet had used 6 s of CPU time when it was current, and 17 s some 40 s later, against about 30 s before the scan was saved. The remaining 11 s were not profiled.
   Tablets with an empty value cache do not show them, so the copy of values into the index is the first suspect.

So the next gains are all on the tablet: layers for short absences, a cheaper read of a base from a layer, and less work after a start.

### What held

All 61,973 writes were acknowledged and merged. A tablet's peak RSS was 105 MiB in the median and at most 123, with the final scans. A relay changed its source at most 17 times.

All relays and 3,545 tablets ended with the same heads. The other 455 had not caught up, so **their final state is unverified**. The machines were stopped during the final scans:
all relays and 3,482 tablets completed that of one depot, and 53 relays and 39 tablets that of all 1,978,985 records. Every completed scan of a node with those heads had the same digest.

### How the data differed

`bench orders` imports 10.8 million blocks into a relay, so that it builds layers as in service. That ran at 3,700 blocks a second, mostly in the import's check of superseded versions, and was abandoned after 10 minutes.
Instead a relay was seeded with 13.89 million writes, got those layers, and bridged the rest with one cut. The later writes were imported as usual.
A tablet that was 12 hours away therefore left exactly at a cut, and took 7 layers, which favours it. The tablets of the shorter absences had first received their state as layers.

### Wrong guesses

- I sized the machines for tablets that take layers, at 1.5 s of CPU time for five minutes. The rehearsal showed that they took blocks, and I did not resize the run or change the mix.
- I took a tablet's live cost for a constant 5% of a core. It doubles after an installation, which left a machine with 24 tablets almost nothing for catching up.

## With layers for short absences: e44bcab5

The question was whether the whole fleet finishes within twice its limit once [short absences take layers](short-absences.md), [a tablet's start and installation cost less](tablet-cpu.md), and tablets have 0.38 cores each.
Relays have 4 cores, and 21 or 22 tablets share each of 190 machines with 8. The history has the seed 7, on which nothing was tuned. Its relay imported all 10.8 million later writes, and built its layers meanwhile.

**The job finished in 142.5 s, which is 1.33 times the limit.** That is one run. A rehearsal of d17a0d97 with 60 tablets took 134.5 s.

| Phase | Tablets | 50% had finished, s | 90% | The last | Link full | Computing | Queued for a core | Disk | Without a peer | Waiting for the relay |
|---|---|---|---|---|---|---|---|---|---|---|
| Start | 3,600 | 0.9 | 1.4 | 3.5 | 2% | 20% | 77% | 0% | 1% | 0% |
| Connect | 3,600 | 0.9 | 1.4 | 3.5 | 4% | 7% | 41% | 0% | 48% | 0% |
| Download of layers | 3,600 | 5.6 | 42 | 140 | 88% | 3% | 8% | 0% | 0% | 1% |
| Installation | 3,600 | 6.0 | 43 | 140 | 2% | 33% | 63% | 0% | 0% | 2% |
| Last blocks | 3,600 | 7.2 | 44 | 143 | 10% | 31% | 53% | 0% | 0% | 6% |
| **Current** | 3,600 | **7.2** | **44** | **143** | 70% | 8% | 20% | 0% | 1% | 1% |
| The limit | | 4 | 28 | 107 | | | | | | |

The shares are up to the 90%. The next table has the medians of bytes and CPU time.

| Away, Mbit/s | Limit, s | Current, s: 50%, 90%, last | The same with cuts | MB | CPU, s | Link full | Queued for a core |
|---|---|---|---|---|---|---|---|
| 5 minutes, 5 | 4.0 | 7.0, 8.1, 14 | 8.3, 10, 13 | 3.2 | 2.1 | 67% | 25% |
| 20 | 1.2 | 4.7, 7.0, 15 | 5.3, 7.7, 14 | 3.2 | 1.9 | 23% | 57% |
| 100 | 0.5 | 4.7, 7.1, 14 | 5.1, 8.3, 14 | 3.2 | 1.9 | 5% | 71% |
| 1 hour, 5 | 28 | 44, 45, 61 | 51, 54, 57 | 25.5 | 7.3 | 92% | 3% |
| 20 | 7.2 | 13, 16, 24 | 15, 17, 25 | 25.1 | 5.0 | 73% | 16% |
| 100 | 1.7 | 9.3, 15, 24 | 9.8, 15, 19 | 25.1 | 4.7 | 19% | 54% |
| 12 hours, 20 | 68 | 84, 85, 94 | 94, 97, 100 | 200 | 13 | 95% | 1% |
| 100 | 14 | 21, 29, 41 | 23, 26, 30 | 199 | 9.2 | 71% | 14% |
| Empty, 20 | 107 | 123, 124, 127 | 138, 143, 143 | 297 | 17 | 97% | 1% |
| 100 | 22 | 28, 40, 43 | 34, 43, 43 | 296 | 11 | 80% | 10% |

| Relays | Cores computing, of 4: median, highest | Samples in disk wait | Sent, Mbit/s |
|---|---|---|---|
| Up to the 90% | 0.74, 1.16 | 0%, 7% | 309, 556 |
| The tail | 0.49, 0.87 | 0%, 16% | 54, 103 |

| Single requests, ms | p50 | p99 |
|---|---|---|
| A write is acknowledged: before the return; up to the 90% | 3; 5 | 21; 80 |
| It is visible on one current tablet with a sound link | 310; 379 | 467; 779 |
| It is visible on all of them, against a target of 1,200 at p99 | 455; 777 | 781; 1,391, and 1,887 in the tail |

The last row has 39, 89 and 197 traces, so its p99 is at or near the maximum.

### Why the last ones were last

They had more work. The last tenth had 25 MB on 5 Mbit/s, or 200 MB and more on 20, and their links were full for 82% to 97% of the time. The last six were empty, on 20 Mbit/s that was cut every 3 s.

- **The product's part of the last tablet's 36 s above the limit:** 33 MB more than the smallest encoding, which include the writes made meanwhile, are 13 s. About 45 cuts are 15 s, the difference from the sound links, which is three round trips each.
  The start, the installation and the last blocks are the rest.
- **The test machines' part** is the time queued for a core: 1% to 5% for those tablets, but over half for five minutes on a fast link, since 19 tablets start on 8 cores at once.
  The hosts took 2% of the median machine's CPU time, and 50% of the worst one's.

So the job is now bound by the links, and what remains is bytes: an hour takes 25 MB where 17.3 have been shown. That needs a better value model or fewer names in a layer, which would change the layers' format.

### What held

All 46,642 writes were acknowledged and merged. All 4,060 nodes ended with the same heads and the same 32,941 records of one depot. All relays and 190 tablets were compared in all 1,976,540 records.
A tablet's peak RSS was 97 MiB in the median and at most 119, and a relay's at most 697. No plan of layers failed.

### Wrong guesses

- That an import of 10.8 million blocks is too slow for this benchmark. Half of its time looked up superseded versions by their hashes. It now tries the key's live versions first, and 9 million took 24 minutes on 8 cores.
- The tablets still share a warm page cache, and the tablet that was 12 hours away still left exactly at a cut. Both favour them.
