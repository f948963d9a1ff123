# What failed only at 1,000 nodes

## Problem

Scenarios that passed with 100 nodes failed with 1,000, or with 200 tablets on one relay.

Unless noted, figures are single runs of the committed scenarios on 16 virtual machines of 8 cores, with debug logs. A run
takes 4 to 13 minutes on 128 cores, so changes were measured in the groups below, not one by one, and not three times each.
The current figures are in [docs/performance.md](../docs/performance.md#a-live-fleet).

## Relay failures

In the first version, the loss of five relays never healed. Each relay passed its token through some 70 standbys while its
source waited, which gave every standby a new offer. Tree edges now get the token first, repairs are spaced, a silent standby
is not chosen as a source, and a returning relay does not become the root.

`relay-failure-1000` after that, and after a second group of changes:

| | Before | After |
|---|---|---|
| Failover after a kill, p99 | 2.3 s | 2.0 s |
| Failover after a pause, p99 | 9.7 s | 6.7 s |
| Visible on sound links while relays pause and return, p99 | 5.2 s | 2.3 s |
| Slowest write after the partition healed | 40 s | 23 s |

- **One ping set all timeouts.** They add up to four round trips, and the round trip was the last sample. A ping that met a 4 s stall
  added 16 s. The estimate now at most doubles per sample, and a long sample is repeated.
- **A tablet could stop the root.** While a stalled tablet held the root's token, claims from relays were refused, and the
  fleet received nothing for 6 s. Streams between relays now ignore a tablet's token.
- **Returning relays got their tablets within two seconds,** while they were still catching up. They now get none for 10 s.
- **A tablet waited for a silent source twice:** to notice the silence, and again for its stream to drain.

The second run failed with 1.0204 copies on one tablet. A stall held both of its connections, the standby took over, and both
streams then resumed. Only the overtaken stream was closed at its first duplicate, but it had won the race. Now either is: a unit test
of that case went from 5,252 duplicates to at most 256.

## A tenfold burst

`relay-burst`: 200 tablets write 2,500 times a second through a relay with 2 cores.

| Variant | Visible in the burst, p99 | Bytes per block | Relay | Result |
|---|---|---|---|---|
| A pack per tablet, without its own blocks | minutes | | | failed |
| Shared packs that return up to 1 in 64 of a tablet's own blocks (4 machines) | 169 s | 393 | | failed |
| Also a send window that tolerates 600 ms of queueing, and 32 MB of shared packs | 142 s | 296 | 168% of a core, 833 MiB | failed |
| **Also one upload per second during a burst** | 1.4 s | 143 | 102%, 326 MiB | passed |

The wrong guess was that the relay's sending was the limit. A trace did show the window at its minimum of 48 KiB, below the write
rate, but correcting that changed little. The cause was the shape of the DAG. Each block went up alone and became a head, and each of
200 writers linked every head. A lagging tablet links old blocks, which cost the relay an index read, and every other tablet a full hash, so
each lagging tablet made the others lag. Uploaded as a chain of 12, only one block in 12 becomes a head.

The price is up to a second of latency while the relay's log grows by over 750 blocks a second. Considered and not built: a larger window of recent hashes
per connection (0.65 MB for each at four times the size), and linking only some heads, which breaks causal order.

## A reconnect storm

`reconnect-storm-1000`: 500 tablets return with 37,500 writes, and lack as many.

| Variant | Own writes on a peer, p50 and p99 | End of writes to convergence |
|---|---|---|
| Shared packs for the backlog | 2.5 s, 9.6 s | over 73 s, failed |
| Also standbys wait for a tree that delivers, relays keep their streams, and no compaction for tombstones | 2.3 s, 8.3 s | 20 s |
| Also no change of source during a catch-up, and 4,096 tolerated duplicates between relays | 2.4 s, 10.2 s | 12 s |
| Also asking first about the oldest offline write, random checkpoints, and a compacted initial dataset | 1.5 s, 4.6 s | 7.5 s |
| Also no token for a tablet while its relay is behind the tree | 1.5 s, 4.0 s | 4.3 s |
| **Also no claims from such a tablet** (other machines) | 1.6 s, 5.2 s | 12.9 s |

The root received 1.78 copies of each block before the last two changes, then 1.80, then 1.23: the guess that tablets repeated a lagging relay's
backlog under the token was wrong, since they did it in claims. Whether the last change or the other machines slowed convergence is not known.

Under overload every relay is late, so every standby has something that the source lacks. Tablets started 8,518 fetches from
standbys in 100 s, each with a new discovery, and one relay merged 3,000 blocks in 50 s because its time slices ended during
discovery. A repair that adds load must back off under load. A standby in the same tree now waits 20 s while the tree makes progress, and a
fruitless time slice doubles. Making it wait for a stalled or slow source too failed two tests, rightly, and was dropped.

## Replicas do the same work at the same moment

Replicas merge the same writes, so every threshold in bytes or runs is reached everywhere together. On real devices that makes all relays slow at
once; on shared test machines it saturates every core.

- The copy of values into the index put the p99 of `fleet-100-loopback` at 500 ms (321 ms on a RAM disk). With a random threshold it
  was 155 ms, on a RAM disk of another machine.
- A random compaction threshold did not help at first. Logging each compaction's reason showed that the first checkpoint's tombstones
  triggered one anyway, of 4 CPU seconds. That trigger is now off.
- Checkpoints still coincided, and put the p99 on sound links in `fleet-1000` at 4.3 s. With a random fill level, a compacted initial
  dataset and the storm changes above, it was 549 ms.
- They coincided again in `fleet-4060`, where the relays replaced their root during the phase with faulty tablet links. Those links were the first suspect, wrongly.
  In one sample of 10 s, 107 s into the load, the median tablet's CPU time rose from 1.9% to 7.0% of a core on all 60 machines, and local writes took 17 ms instead of 4.
  The root, which needed 80% of a core, got 55% and delivered up to 4 s late, so the relays were right to leave it. The tablets' CPU time rose again 140 s later.
  The random fill level applied only from 512 records on, and a distant tablet, with a push every 300 ms, had passed every fill level by then.
  Ten real tablets with different jitter all checkpointed at record 512, within 0.3 s. That count is now random too, from 256 to 512.
  A range above 512 was rejected: a memtable that starts half full, as it does there, reaches its limit after about 700 records, on all tablets together.

## Void runs

Three large runs were once started on each machine as its previous run ended. Their nodes synced with those still running elsewhere.
For the first, the checker reported 1.4 million violations; three of its unknown versions were looked up, and were acknowledged writes of the
previous run. A refusal to start cannot see other machines, and a dataset per run costs 100 s. Each run now derives a CA of its own.

## Silent connections

In the simulator, convergence took up to 25.6 s when a standby that had been dropped silently was the only path between two trees.

| Variant | Seeds that took over 10 s, of 1 to 2,500 |
|---|---|
| A keepalive every 10 s, and a timeout of 25 s | 8 |
| **Also a ping after 3.5 s, if the standby may have missed an update or leads to another tree** | 4 |
| Also a keepalive every 4 s, and a timeout of 9 s | 5 |

Half of those seeds ended early, on an unrelated check. Shorter timeouts gained nothing, and would add to every idle tablet's traffic.
Part of the tail was the simulator's own: a pause outlasted the end of the faults.

The p99 of a failover from a silent relay, 7.9 s, was that of tablets whose standby was silent too. They waited for a timeout before they dialled.
With the ping above, and a dial after 3.5 s of silence on both links, it was 6.0 and 6.1 s.

## A tablet's CPU time

A following tablet's profile is flat: 18% Go scheduler, 11% HTTP requests of the harness, 11% compressing live packs for its log, 8% fsync.
Most of that is paid per wake-up, not per block. 73 nodes at 250 writes/s, one run of each variant on each of three machines, in rotating order:

| Variant | Tablet that only follows, share of a core | Visible, p99 |
|---|---|---|
| Before | 1.3, 1.2, 1.3% | 342 to 355 ms |
| No wake-up for a pacer without followers | 1.4, 1.1, 1.0% | 348 to 370 ms |
| Also a push every 350 ms instead of 200 ms | 1.0, 0.9, 0.8% | 486 to 511 ms |

The interval is now 300 ms. It costs more than latency: writes that do not see each other are concurrent, so a block of the simulated fleet has
69 parents instead of 45, and every catch-up by blocks hashes them. Not built: storing live packs uncompressed, which would multiply the writes to flash.

## A tablet's memory

Of 84 MiB, 24 are pages of the executable, 25 live heap, and most of the rest is garbage below the 64 MiB soft limit. One following tablet,
2 million keys, 600 writes/s for 110 s, single runs:

| `GOGC` | Peak RSS | Share of a core |
|---|---|---|
| **100** | 84 MiB | 1.2% |
| 25 | 68 MiB | 6.6% |
| 10 | 62 MiB | 2.4% |

The CPU figures also depend on whether a compaction fell into the run. A lower `GOGC` was rejected, since CPU time costs battery. The
executable and the live heap were made smaller instead.
