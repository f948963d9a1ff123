# A spanning tree between relays, not a mesh

## Problem

Each write must reach 60 relays and their tablets within a second, once, and after its parents.

## Options

- **Spanning tree.** Each node follows one source, in both directions. In a full mesh of relays the tree is a star. A
  write crosses up to two relay links, and order and exactly-once delivery come from TCP.
- **Origin push.** Each relay pushes the blocks of its own tablets to all the others. A write crosses one relay link. Blocks
  overtake their parents and wait in staging. Commit c74532e has it, behind `DAGKV_ORIGIN_PUSH`.

## Measurement

`go run ./cmd/fleettest run scenarios/relays-60.yaml` on that commit: 60 relays 20 ms apart, 120 tablets at 100 ms, 250 writes/s
for 20 s. Three alternating runs of each, on one busy 32-core machine. Both passed every check.

| | Tree | Origin push |
|---|---|---|
| Write to visible on every replica, p50 | 280, 309, 278 ms | 804, 330, 471 ms |
| The same, p99 | 443, 563, 375 ms | 1,461, 603, 899 ms |
| Median relay, share of a core | 8.9, 8.0, 10.6% | 18.0, 20.7, 18.9% |
| Busiest relay, share of a core | 45, 42, 53% | 21, 24, 22% |
| Median relay, traffic | 131 kB/s | 700 to 717 kB/s |
| Busiest relay, traffic | 2.7 to 2.8 MB/s | 0.95 to 0.97 MB/s |
| Median relay, peak RSS | 51 to 52 MiB | 95 to 100 MiB |

Origin push sends packs of about one block, whose parents came over other connections and are introduced by full hash: 2,800 B
per block against 520. Each also costs the receiver a commit and an fsync. The latencies of origin push are inflated by its own
load on the shared machine, so its saved hop could show on separate machines; it is worth at most one relay link and one
40 ms batch.

## Decision

The tree is the default, and origin push was removed. The tree's cost falls on its root: half a core and 22 Mbit/s for 59 relays.
The tree also needs no special case for tablets, for peers without a relay, or for relays that cannot all reach each other.

## Choosing the tree

Following any neighbour of lower rank needs no protocol, but leaves a root at every local minimum, and so a forest among
peers with few links. A path-vector protocol gives one root per connected group. Its known flaw is that routes to a dead root
grow longer instead of vanishing, so a node refuses longer routes to a root for 1.5 s after losing its own.

## One rule against duplicates

Three estimates said whether a peer might have a new block from elsewhere: a burst counter on tablets, a backlog counter on relays, and a check for peers
that had reported a gap. Each ended the stream, so that the peer would send its tips again. Now a reported gap is exact echo, and one counter finds a
backlog, which is claimed within the stream. The stream ends only above 1,024 blocks.

| | Before | After |
|---|---|---|
| Duplicates in simulator seeds 1 to 200 | 4,242 | 3,974 |
| `reconnect-storm-100`, most copies of a block on a relay, two seeds | 1.0055, 1.0063 | 1.0057, 1.0050 |
| The same, p99 until visible on every replica | 4.1 s, 3.9 s | 4.3 s, 3.5 s |
| `no-relay-100`, the same p99, two seeds; neither had a duplicate | 1.4 s, 0.79 s | 2.2 s, 0.73 s |

The differences are within the spread between seeds, so the gain is less code and fewer restarts. Three other mechanisms stay, since they do not estimate
what arrived by another path: the plan that goes on while the peer has unknown tips, the restart that tells an upstream about staged blocks, and the wait for a
better tree's root. Contexts settle none of them: they say what a peer has merged, not what is in flight to it.

`snapshot-all-faults` once gave a node 1.027 copies of each block. One of five further runs gave a relay 1.015, and its log showed the cause: 206 duplicates in one pack, from a relay that had just been
resumed after 5 s. That relay read its tablets' old uploads, which they had meanwhile sent elsewhere, and pushed them at once, as it does with a tablet's own writes. They now count as a backlog.
The relay detects its pause by the time between two ticks. The silence of the tablet's connection was rejected as the sign, since every first write of an idle tablet would need a claim.

That was not the only cause: three of the next seven runs gave 1.013 to 1.020. In the two with a log, a tablet returned from an outage, and its standby relay fetched from it on its first announcement, while it uploaded
the same writes to its upstream. The age of an offer carries over to the next connection, so that short connections reach the anti-entropy delay, and it included the outage.
A relay now starts the age again for a tablet that returns after 5 s with a backlog of own writes. Omitting all disconnected time was rejected, since it would delay every short connection.
Three runs then gave 1.0003, 1.0004 and 1.011. The last had a third cause, which remains: a relay that changes its upstream pushes to the new one what the old stream still delivers, 197 blocks on an overloaded machine.

## The whole fleet

`fleet-4060` has 60 relays, and 400 of its 4,000 tablets have links that stall and drop. The table shows that phase.

| Build | p99 over all pairs | On every replica, p99 | Fetches per relay, median | Relay's RSS, MiB |
|---|---|---|---|---|
| First release | 3.3 s | 8.5 s | 69 | 171 |
| One rule, with 48 blocks everywhere | 14.5 s | 62 s | 316 | 337 |
| With 128 blocks on relays, and none for a restarted stream between relays | 11.0 s | 68 s | 215 | 297 |
| The same again | 2.0 s | 10.1 s | 75 | 237 |

The third build restores two conditions that the fold had dropped. The guess was that claims restart the streams between relays in a loop, and these runs do not confirm it.

In the third row all relays kept up until about 27,700 blocks. Then relay-14 stopped merging, many relays left the root, and the tree took a minute to settle. The same relay was the slowest in the
second row, on another machine, and paused for about 2 s at the same count in the fourth. Its first checkpoint is the next thing to check, and then why a relay that has fallen behind keeps changing its upstream.
With 1,160 nodes and 70 s of writes, which end before that count, neither build showed it.

[Tree stability](tree-stability.md) has the cause, and replaces the hold-down above.
