# A third of the fleet returns

## The question

In `scenarios/audit-1000.yaml`, 300 of 985 tablets return after 200 s with about 15,000 offline writes, while relays are killed and paused.
One run of the fourth release left the other tablets 55 s behind, and its slowest failovers took 28 to 48 s. Does the build with layers do the same, and which changes end it?

One machine cannot answer that: 1,000 nodes at 250 writes/s need about 80 cores, and the delays appear only where 15 relays each get the writes of all the others' tablets at once.
The scenario needs 27 machines with 8 cores for about 8 minutes.

The machines are virtual, on shared AMD EPYC hosts, and their traffic passes through tunnels. Each of the 15 relays shares its machine with 37 tablets, and has `GOMAXPROCS=2`.
Some hosts took 10% to 30% of their machines' CPU time.

## Before: aa938e12

One run. **The build with layers was worse than the fourth release.** The tablets that never left did not become current in the 106 s until the writes ended.

| Phase of the return | Half had finished, s | 90% | The last | The limit |
|---|---|---|---|---|
| A returning tablet's writes are on a relay | 7.0 | | 22 | 1, and 5 behind a stall |
| All relays have all of them | 15 | 20 | | 1 more |
| The tablets that never left are current | over 106 | over 106 | over 106 | 1 more: 15,000 blocks are 1.5 MB, on 20 Mbit/s |
| The returning tablets are current | over 106 | over 106 | over 106 | the same |

| Single requests | p50 | p99 | The limit at p99 |
|---|---|---|---|
| A write is visible on one tablet, before the return | 0.4 s | 4.5 s | 4.3 s: a stall and the round trips |
| The same during the return | 22 s | 89 s | 5 s |
| Failover after a relay is killed | 1.5 s | 70 s | 4 s |
| After it is paused | 3.4 s | 74 s | 4 s |

| Where the time went, 20 to 80 s after the return | Measured |
|---|---|
| A tablet computes | 3% to 5% of a core |
| Its link is in use | 1% to 2%: 30 to 60 kB/s of 2,500 |
| So it waits for its relay | over 90% |
| A relay computes | 1.3 to 1.5 of its 2 cores |
| A machine waits for its disk | 1% |

The last ones waited for their relays, which encoded the backlog for each tablet alone, in one slot. Layers made that worse: a tablet needs the blocks up to a cut before it can install one,
and those waited in the same queue, so it was offered layers again and again, 4,910 times for 2,145 installations. A block then cost 400 B instead of 100.

The slow failovers are the same backlog. The measure waits for a write that was sent after the fault, and every failover above 8.3 s followed one of the five faults at or after the return.

The checker also found [a tablet that stopped merging](bugs/tablet-stops-merging-after-layers.md), [a false refusal of `If-Match`](bugs/losing-put-fails-version-condition.md), and three downloads that started again.

## After: e44bcab5

Three groups of machines each ran this build and the fourth release, on one seed per group and in alternating order. [Performance](../docs/performance.md#a-third-of-the-fleet-returns) has that table. All six runs pass the checker.

| Build | Visible at p99 in the return, s | Half and 90% of the tablets that never left are current, s | A live tablet's bytes per block | A relay's cores |
|---|---|---|---|---|
| 2bb644c, three runs | 41 to 48 | 45 to 60; 60 to 80 | 168 to 219 | 1.3 |
| aa938e12, one run | 89 | over 106 | 238 | 1.3 |
| ca76bc4a, one run: the first shared packs, layers for short absences, pings | 27 | 35; 45 | 151 | 1.0 |
| e44bcab5, three runs | 14 to 20 | 20 to 25; 30 to 35 | 119 to 133 | 0.8 |

The gain of each change by itself was measured only on one machine: [shared packs](shared-backlog-packs.md), [layers](short-absences.md), [a tablet's CPU time](tablet-cpu.md) and [the failover](failover-on-flaky-links.md).

| Phase of the return, three runs | Half had finished, s | 90% | The last | The limit |
|---|---|---|---|---|
| A returning tablet's writes are on a relay | 6.7 to 6.8 | | 18 to 21 | 1, and 5 behind a stall |
| The relays lack under 1,000 blocks of each other's | 5 to 20 | 20 to 30 | | 1 more |
| The tablets that never left do | 20 to 25 | 30 to 35 | | 1 more |
| The returning tablets do | 20 to 25 | 30 to 35 | | the same |

**The targets of 10 and 20 s are missed.** From 5 to 25 s after the return, a tablet computed for 8% to 14% of a core, and used 3% to 5% of its link. The median machine with a relay was 10% to 18% idle, and hosts took up to 26%.

- The late writes arrive over 18 s, since an offline tablet dials only every 15 to 20 s. Nobody can be current before that.
- Relays lag each other by thousands of blocks for about 10 s, and the tablets follow them.
- Failover after a pause misses its 8 s only for the pauses during that lag.

## The machines or the product?

With [shared packs](shared-backlog-packs.md), the machines with relays were only 10% to 25% idle during the return. How much of the remaining delay is theirs?
A run in which each relay has a machine to itself, and 15 tablets share each of 66 others, answers that.

**Mostly the machines'.** That is one run of e44bcab5 on the first seed, with about 73% of the cores idle during the return. It passes the checker, and meets the targets.

| Seconds | 27 machines, the same seed | 81 machines | Target |
|---|---|---|---|
| Visible at p99 during the return | 18 | 7.3 | 10 |
| Half and 90% of the tablets that never left are current | 25; 30 | 10; 20 | 20 |
| 90% of the returning tablets are | 35 | 20 | |
| The median relay's largest lag, in blocks, after the start of the return | 847 | 480 | |
| The same at the ninth decile | 3,780 | 516 | |
| Failover at p99 after a kill; after a pause | 5.3; 19 | 5.4; 6.7 | 8 |

The relays still had `GOMAXPROCS=2`, and peaked at 1.3 cores. The 20 s that remain are the offline dials: the last late writes arrived after 18 s.
The product's part is its CPU time: a return takes a tablet up to 18% of a core instead of 3%, and a fleet that lacks those cores falls behind. The fourth release was not run this way.
