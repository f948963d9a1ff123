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
