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

## The next question

With [shared packs](shared-backlog-packs.md), the machines with relays were only 10% to 25% idle during the return. How much of the remaining delay is theirs?
A run in which each relay has a machine to itself, and 15 tablets share each of 66 others, answers that.
