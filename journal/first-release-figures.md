# The first release's figures

The complete measurements of commit fbfa372, against the targets of that time. They are the baseline for later changes, and are not updated.
[docs/performance.md](../docs/performance.md) has the current figures.

## Catch-up and local calls

Catch-up and local calls. [Fleet](#fleet) and [Snapshots](#snapshots) have their own figures, and
[bench/README.md](../bench/README.md) defines the histories, links and method.

The figures are from two kinds of AMD EPYC virtual machine, with ext4 on a virtual disk and Go 1.26. Machine A has 32 vCPUs without
AVX-512. Machine B, the default on this page, has 6 vCPUs with AVX-512. Their hosts have other tenants, so a CPU-bound figure can vary
twofold within an hour. A tablet has 2 vCPUs and a 256 MB cap; no real tablet was measured. Unless noted, a figure is the median or
the range of three runs. The WAN has 20 Mbit/s and a round trip of 80 ms.

### Targets

| Measure | Target | Result | |
|---|---|---|---|
| Loopback, chain | 2× NATS's fastest setting, then 4× | 2.6× on A, 3.9× on B | 2× met |
| Loopback, fleet-shaped, by blocks | the same | 1.0× on A, 1.6× on B | missed |
| The same by snapshot, the default with two relays | the same | 1.7× on A, 2.3× on B | 2× met on B only |
| WAN cut every 3 s, chain | 4× NATS | 4.1× its default, 2.5× its fastest setting | 4× the fastest exceeds the link |
| The same, fleet-shaped | 4× NATS | 1.6× and 1.0× | missed |
| Bytes added by those cuts | 10% | under 1% | met |
| Link use, uncut WAN | 90% | 93% to 95% | met |
| Wire bytes over the floor, fleet-shaped | 12 B, and 12 B more per overwrite | 8.0 B at 50% overwrites, 12.8 B at 90% | met |
| Blocks received or merged twice | 0 | 0 | met |
| Tablet's peak RSS, also at 20M blocks | 96 MiB | 83 to 89 MiB | met |
| Restart after SIGKILL | 1 s | 0.1 to 0.3 s | met |
| Durable `Put`, 1 writer | 70% of the fsync rate | 34% to 51% | missed |
| Durable `Put`, 64 writers | 30,000/s | 19,100 to 31,900/s | met in 2 of 15 runs |
| `Get` during a catch-up, p99 | 5 ms | 2.4 to 4.6 ms on the WAN, 7 to 21 ms on loopback | met on the WAN only |
| `Put` during a catch-up, p99 | 50 ms | 4.6 to 7.5 ms on the WAN, 9 to 53 ms on loopback | met in 14 of 15 runs |

### Catch-up

`go -C bench run . compare`, in thousands of writes a second. NATS 2.15.3 has no fsync, TLS or memory cap, and on a fleet-shaped
history it transfers only the last write of each key, which is half of them. A snapshot does the same for dagkv; the WAN histories are
too small for a relay to send one. The plot shows loopback on A. On B the sender and the link proxy share 4 vCPUs, and NATS's sender needs more CPU time.

| Link | History | dagkv | NATS default | NATS fastest | Wire B/write, dagkv and NATS fastest |
|---|---|---|---|---|---|
| Loopback on A, 2M writes | chain | 694 (645 to 715) | 161 | 272 (262 to 288) | 64.4, 113 |
| | fleet | 407 (394 to 427) | 237 | 410 (399 to 438) | 76.6, 58 |
| | fleet, `--snapshots` | 679 (678 to 695) | | | 43.4 |
| Loopback on B | chain | 511 (506 to 546) | 83 | 130 (113 to 162) | |
| | fleet | 423 (384 to 452) | 175 | 272 (209 to 307) | |
| | fleet, `--snapshots` | 620 (576 to 626) | | | |
| WAN, 200k writes | chain | 36.1 | 18.3 | 21.0 | 64.6, 110 |
| | fleet | 31.1 | 35.0 | 38.5 | 76.2, 56 |
| WAN cut every 3 s | chain | 34.6 | 8.4 | 14.1 | 64.9, 115 |
| | fleet | 28.7 | 18.3 | 27.7 | 76.9, 59 |
| 1 Mbit/s, 300 ms, 20k writes | chain | 1.73 | 1.11 | 1.11 | 65.8, 100 |
| | fleet | 1.49 | 1.96 | 1.96 | 76.6, 51 |

On loopback, NATS's fastest setting peaks at 1.1 to 2.2 GiB of RSS.

`go -C bench run . resume` takes the chain through a cut every 2 s, a SIGKILL and a change of relay in 5.0 s (4.8 to 5.3).

`go -C bench run . fanout`, on A: a relay on 2 vCPUs sends 200,000 blocks to each of 67 empty tablets over the WAN in 8.7 s (8.6 to 9.0), at
108 MiB or less. One tablet alone takes 5.5 s; the 67 share 30 vCPUs. Meanwhile 250 live writes a second reach a subscriber with a p99 of 0.41 to 0.43 s.

#### Roofline

On any real link the link is the limit: 20 Mbit/s carries 38,700 chain writes or 32,800 fleet writes a second. On loopback the
tablet's CPU is. These are its microseconds per block on B's processor. The first two rows are one run of `go test -run - -bench Stages ./internal/pack`,
and the total is from `compare`. `GODEBUG=cpu.avx512f=off` gives the last column, the code that ARM tablets run.

| Stage | Chain | Fleet | Fleet without AVX-512 |
|---|---|---|---|
| Decompress and parse | 0.5 | 0.6 | 0.7 |
| Validate, encode and hash; 40 parents add 1.6 kB to a block | 0.7 | 1.1 | 2.5 |
| The rest: checkpoint, merge, log, network, garbage collection | 2.2 | 2.6 | 2.3 |
| Total | 3.4 | 4.3 | 5.5 |
| Writes a second that 2 vCPUs allow | 590,000 | 470,000 | 360,000 |
| The same for the first two rows alone | 1.7M | 1.2M | 630,000 |

The relay sends packs as stored, for 1.3 µs per block of a chain and 1.7 µs per block of a fleet.

### Depth and disk

`go -C bench run . compare --nats none --link loopback --idle`, and the same with `--shape fleet --writes 20000000 --keys 2000000`.
A tablet is readable and durable when it has caught up. It then copies the values into key order and compacts them.

| History | Keys and values, MB | Caught up: time, RSS, disk, written | Idle: time, disk, written | Written per byte of data |
|---|---|---|---|---|
| Chain, 2M blocks | 702 | 3.7 s, 83 MiB, 329 MB, 330 MB | 27 s, 553 MB, 1,376 MB | 2.0 |
| Fleet, 2M blocks | 702 | 4.8 s, 83 MiB, 347 MB, 349 MB | 25 s, 461 MB, 1,054 MB | 1.5 |
| Fleet, 20M blocks | 7,020 | 77 s, 89 MiB, 3,178 MB, 4,374 MB | 191 s, 3,242 MB, 8,761 MB | 1.2 |

Past about 3M blocks, compactions no longer wait for the catch-up. These tablets had one relay, so
they did not prune. One run of `resume`, with two relays and 60 cuts, took 124 s for the 20M blocks, at 89 MiB.

### Memory

A tablet's RSS is about 20 MiB of the executable's pages plus the Go runtime's soft limit. That limit is 42 MiB, and 68 MiB during a
catch-up or a snapshot, or after about 100 garbage collections in quick succession. It falls again about 100 s after the load ends.
An app that embeds a node and has a large heap of its own must set a limit of `TabletMemoryLimitBytes` plus that heap. Otherwise the
collector runs continuously.

### Local calls

The last four targets are measured by `go -C bench run . local` on 2M keys: eight runs on B and three on A, and four on B with `--link wan`.
During the catch-up it makes 1,000 reads and 100 writes a second. On loopback both cores are busy, and a read's tail is the wait for one.
The disks managed 3,400 to 7,400 fsyncs a second. A `Put` first reads its key's versions, and under the memory cap that can take a disk read as long as the fsync.

The Go API on 2 vCPUs, in ms per call or keys a second, from one run of `GOMEMLIMIT=90MiB go test -run - -bench Calls`.
The limit includes the benchmark's own 22 MiB. Large values are random bytes, and reads choose keys uniformly.

| Call | 1,000 orders | 2M orders | 20,000 × 16 KiB | 400 × 1 MiB |
|---|---|---|---|---|
| `Get` | 0.005 | 0.11 | 0.06 | 0.83 |
| `Put` | 0.29 | 0.28 | 0.61 | 5.9 |
| `Apply`, largest batch | 8.4 | 116 | 50 | 29 |
| `Scan`, 100 keys | 0.19 | 0.38 | 2.4 | 37 |
| `Scan`, all keys | 2.2 | 4,700 | 380 | 180 |
| The first one after an import | 1.5 | 13,100 | 1,400 | 1,400 |
| `Import`, one block per key | 80,000/s | 95,000/s | 12,000/s | 150/s |
| `Watch`, a backlog | 88,000/s | 60,000/s | 20,000/s | 960/s |
| `Status` | 0.001 | 0.002 | 0.001 | 0.001 |
| Close, open and read | 46 | 33 | 19 | 17 |

Over HTTP, in ms, from one run of `go test -run - -bench . ./client`. A batch or scan has 1,000 small values or 3 large ones.

| Value | get | put | batch | scan | put until its watch event |
|---|---|---|---|---|---|
| 600 B | 0.07 | 0.53 | 27 | 7.5 | 1.1 |
| 1 MiB | 1.2 | 14 | 84 | 21 | 26 |

The CLI, in ms, with about 14 ms of process start, from one run of `bench/cli.sh BINARY KEY_COUNT VALUE_BYTES 0,1`. `watch` reads the whole import as a backlog.

| Data | import | first scan | scan | watch | get | put | batch | status | restart |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 × 350 B | 42 | 25 | 23 | 28 | 14 | 15 | 32 | 14 | 63 |
| 2M × 350 B | 11,000 | 11,900 | 5,100 | 19,800 | 15 | 16 | 124 | 15 | 78 |
| 400 × 1 MiB | 3,800 | 1,800 | 1,100 | 2,800 | 18 | 29 | 119 | 15 | 88 |

## Fleet

Figures for 10 to 1,000 `dagkv` processes at 250 writes/s with Zipf-distributed keys. [Testing](../docs/testing.md) describes the harness,
its checks and each figure. [Simulation](../docs/simulation.md) covers 4,060 nodes.

```sh
go run ./cmd/fleettest run scenarios/fleet-100.yaml
```

The scenarios of 1,000 nodes, with 2 million keys, and `relay-burst` are single runs on 16 virtual machines with 8 AMD EPYC cores each
([Several machines](../docs/testing.md#several-machines)). The others are ranges of three to six runs, each on one such machine. The machines differ in speed by up to a
factor of 2. Tablets have 100 ms and 20 Mbit/s; in the `fleet` and `relay-failure` scenarios some have 300 ms and 1 Mbit/s. All runs
are of commit `b1ed945`, and passed every check.

### Write to visible

The targets are a p99 of 1 s on sound links, 250 ms on loopback, and convergence within 10 s.

| Scenario | p50 | p99 | Slowest replica's p99 | On every replica, p99 | End of writes to convergence |
|---|---|---|---|---|---|
| `fleet-10`, peak | 260 to 268 ms | 549 to 564 ms | 594 to 615 ms | 594 to 615 ms | 0.3 to 0.5 s |
| `fleet-100`, peak | 301 to 318 ms | 522 to 535 ms | 621 to 625 ms | 621 to 625 ms | 0.4 s |
| `fleet-100-loopback` | 76 to 92 ms | 143 to 191 ms | 152 to 231 ms | 156 to 235 ms | 0.1 to 0.2 s |
| `fleet-1000`, peak | 313 ms | 557 ms | 668 ms | 690 ms | |
| Then 8 minutes of link faults: sound links | 318 ms | 581 ms | 707 ms | 766 ms | |
| The same, with the links that stall for 4 s or drop | 323 ms | 3.3 s | 8.1 s | 9.1 s | 2.2 s |
| `no-relay-100` | 353 to 427 ms | 562 to 724 ms | 610 to 839 ms | 616 to 871 ms | 0.6 to 0.7 s |
| `no-relay-1000` | 590 ms | 854 ms | 968 ms | 1.02 s | 0.9 s |

### Cost per node

Medians at peak, including the harness's requests. With 10 nodes, each tablet serves about 40 writes and 25 reads a second.
A tablet's targets are 2% of a core, 64 MiB, and 1.5 times the bytes per block of a [catch-up](#catch-up).

| Nodes | Tablet: core | Peak RSS | Bytes per block | Relay: core | Peak RSS | Traffic |
|---|---|---|---|---|---|---|
| 10, 15 s | 10 to 14% | 51 to 52 MiB | 168 to 170 | 12 to 30% | 52 to 59 MiB | 0.1 to 0.2 MB/s |
| 100, 20 s | 1.7 to 2.3% | 47 MiB | 126 to 128 | 26 to 33% | 83 to 88 MiB | 1.0 to 1.1 MB/s |
| 1,000, first 2 minutes | 2.0%, busiest 2.9% | 56 MiB, largest 63 | 105 | 16%, busiest 40% | 156 MiB | 1.8 MB/s |
| 1,000, next 8 minutes | 2.1%, busiest 3.0% | 59 MiB, largest 63 | 107 | 19%, busiest 43% | 207 MiB | 1.9 MB/s |
| The same, on links that stall or drop | 2.7%, busiest 3.6% | 60 MiB | 120 | | | |
| 1,000 without a relay | 3.8%, busiest 30% | 60 MiB, largest 86 | 142 | | | |

CPU time misses its target by a little. No one cost dominates it: most is paid per wake-up. A tablet that catches up or follows a burst peaks at 85 to 92 MiB.

The median idle tablet uses 26 to 31 B/s (target: 50) and 0.3% of a core. No tablet received more than 1.006 copies of each block (target: 1.02).

### Relay failures

| `relay-failure`, p50 and p99 | Target for p99 | 100 nodes | 1,000 nodes |
|---|---|---|---|
| Failover when a third of the relays are killed | 3 s | 0.6 to 0.8 s, 0.8 to 0.9 s | 0.6 s, 1.9 s |
| The same, on links that stall or drop | | 0.7 to 0.8 s, 1.7 to 4.4 s | 0.6 s, 2.6 s |
| Failover when a third go silent | 8 s | 4.1 to 4.2 s, 5.8 to 6.3 s | 4.1 s, 6.1 s |
| The same, on links that stall or drop | | 0.6 to 4.1 s, 4.4 to 6.5 s | 4.1 s, 8.2 s |
| Write to visible on sound links, after a partition of 15 s or 60 s | | 0.3 s, 1.2 to 1.4 s | 0.3 s, 5.4 s |
| End of writes and faults to convergence | 10 s | 2.6 to 2.9 s | 3.6 s |

After the longer partition, the root relay is overloaded for about 6 s, and the slowest tablet, on 1 Mbit/s, lags by up to 11 s.

### Reconnect storms

In `reconnect-storm`, half of the tablets write offline, for 30 s or 5 minutes, and return at the same moment. The load goes on for 30 s more.

| | Target | 100 nodes | 1,000 nodes on 32 machines | On 16 machines |
|---|---|---|---|---|
| Offline writes reach a relay: p50, p99 | 2 s | 0.6 to 0.7 s, 1.3 s | 0.55 s, 0.74 s | 0.60 s, 1.04 s |
| Write to visible in the first 15 s: p50, p99 | | 0.3 s, 1.6 to 2.3 s | 2.4 s, 12 s | 8.8 s, 33 s |
| In the next 15 s | | 0.3 s, 0.5 s | 0.3 s, 0.5 s | 1.1 s, 20 s |
| End of writes to convergence | 10 s | 0.3 to 0.4 s | 0.5 s | 12.3 s |

Each of 1,000 nodes merges 37,000 blocks or more at once. That saturates 16 machines, where 62 nodes share 8 cores, so convergence misses its target there.

### One relay in a burst

`relay-burst`: 200 tablets on a relay with 2 cores. Above 750 writes/s in the fleet, each tablet uploads once a second.
The target is a p99 of 1 s from 10 s after the burst.

| Phase | Writes/s | Visible p50 | p99 | Slowest replica's p99 | Relay: core | Peak RSS |
|---|---|---|---|---|---|---|
| Peak | 249 | 307 ms | 472 ms | 506 ms | 53% | 189 MiB |
| Burst of 60 s | 2,506 | 1.1 s | 1.9 s | 5.1 s | 82% | 342 MiB |
| From 10 s after it | 247 | 294 ms | 461 ms | 489 ms | 54% | 342 MiB |

## Promises under faults

Run each scenario with `go run ./cmd/fleettest run scenarios/NAME.yaml`, or [on several machines](../docs/testing.md#several-machines).
The machines were AMD EPYC virtual machines, whose speed varies widely: one with 8 cores, or seven with 4 cores each.
[journal/audit.md](audit.md) lists every documented promise with its check.

### Faults at 250 writes/s

No run lost an acknowledged write, showed a gap or read backwards. A power loss hits all nodes of a machine.

| Scenario | Machines | Runs | Violations | Convergence, at most | Copies of a block, worst node |
|---|---|---|---|---|---|
| `audit`, with 4 to 6 real power losses, and real partitions of 25 to 40 s | 7 | 2 | None | 4.8 s | 1.005 |
| `power-loss`, with 23 real power losses, three times of all machines at once | 7 | 1 | None | 0.4 s | 1.002 |
| `audit` | 1 | 6 | None | 8.9 s | 1.004 |
| `audit` on a machine that was too slow for it | 1 | 2 | 3 discarded downloads | 23 s | 1.006 |
| `audit-partitioned-disks`, `audit-random-disks` | 1 | 3 each | None | 4.0 s | 1.03 |
| `all-faults`, `audit-rollback` | 1 | 3 each | None | 5.8 s | 1.02 |
| `audit-no-relay`, `audit-no-relay-disks` | 1 | 3 each | None | 3.8 s | 1.05 |
| `audit-damage` | 1 | 8 | None | 10.5 s | 1.001 |
| The four snapshot scenarios | 1 | 13 in all | None | 8.6 s | 1.03 |

The checker does not excuse the limits of the promises, and both runs on the slow machine met one of promise 4. No relay continued
a snapshot download, so its tablet fetched the blocks and discarded up to 341 kB. The same seeds passed on other machines.

In `audit`, whose faults never pause, a replaced disk waited up to 56 s before it served, and 106 s on the slow machine.
The checker failed each of the five [broken builds](../docs/testing.md#broken-builds).

### A block that is unreachable at depth 150,000

21 relays, and 4 tablets at 80 ms and 20 Mbit/s, on one machine. Ranges cover three runs on different machines. CPU includes a status request every second.

| | `deep-gap-error` | `deep-gap-hang` | Idle without the gap |
|---|---|---|---|
| A waiting tablet: traffic, share of a core | 115 B/s, 0.4 to 0.8% | 115 B/s, 0.5 to 0.8% | 140 to 170 B/s, 0.8 to 1.1% |
| A relay that cannot read the block, median | 200 B/s, 0.6 to 1.0% | 200 B/s, 0.6 to 1.0% | 170 to 200 B/s, 0.7 to 1.0% |
| The busiest relay | 1.7 kB/s, 1.2 to 2.0% | 1.7 kB/s, 1.4 to 2.0% | 1.0 kB/s, 1.0 to 1.6% |
| Other writes to visible, p99 | 373 to 381 ms | 369 to 386 ms | |
| From the block's return to convergence | 1.3 to 1.5 s | 1.2 to 1.6 s | |

### A branch of 2 million blocks

The tablet has 2 cores and a 256 MB cap, and its link is cut about every 3 s. These are the worst of three runs, on one machine each.

| | `long-branch` | `long-branch-staged` |
|---|---|---|
| Kills of the tablet | 8 | 12 |
| Blocks received twice or merged twice | 0 | 0 |
| Peak RSS during the catch-up | 84 MiB | 86 MiB |
| Restart to first read | No reads while it joins | 284 ms |

On a slow link a restart takes longer, since the node first lets its peers report a rollback: up to 1.0 s at a round trip of
200 ms in `power-loss`. In `audit`, where links stall, it took up to 5.8 s, and 8.4 s on the slow machine.

### Overlapping heads

In `overlapping-heads` on seven machines, 300 writing peers announce a branch of 50,000 blocks to one node. It starts 2 walks,
receives each block once, and shows the branch after 0.8 s. The p99 time from a write to visible is 268 ms before the 305 nodes
scrub their logs, and 208 ms while they do.

## Snapshots

The history has 4,000 writers, 2 million keys, and then 20 million Zipf-distributed overwrites, one per block. The first
command generates it, which takes 11 minutes and 6 GB. Each command compares every record with the generator's state.
The one relay runs with `--unconfirmed-snapshots`, which saves a round trip to a second relay per download.
Tablets have 2 cores and a 256 MB cap. All processes of a command shared 6 cores of a busy AMD EPYC virtual machine with
AVX-512. Figures are from one run unless several are listed.

### An empty tablet

`go -C bench run . snapshot empty --repeats 3 --timeout 30m`. "State alone" is a block catch-up on 2 million writes without overwrites.

| | State alone | 22 million blocks | Ratio |
|---|---|---|---|
| Loopback | 5.0, 5.3, 4.0 s | 6.6, 6.5, 6.8 s | 1.33, 1.24, 1.69 |
| 20 Mbit/s, 80 ms | 58.1, 58.1, 58.1 s | 66.5, 66.5, 66.5 s | 1.14 |
| Bytes | 144 MB | 165 MB | 1.14 |
| Peak RSS | 81 to 83 MiB | 56 to 70 MiB | |
| Relay CPU, loopback | 2.4 to 3.4 s | 14.8 to 15.1 s | |

The target ratio is 1.2. Loopback misses it, since the relay's scan limits a lone tablet on so fast a link. The relay had 4 cores.

### Returning tablets

`go -C bench run . snapshot away --timeout 30m`. Time away is at 250 writes/s throughout, and the round trip is 80 ms. The minimum is
the link time of the floor: the last value of each changed key under zstd level 3. The tablets share one relay at the same time.

| Away | Writes missed | Method | MB (floor) | 20 Mbit/s (minimum) | 5 Mbit/s (minimum) | Peak RSS |
|---|---|---|---|---|---|---|
| 5 minutes | 75,000 | blocks | 6.4 (2.0) | 3.0 s (0.8) | 10.7 s (3.2) | 57 MiB |
| 1 hour | 900,000 | snapshot | 15.4 (13.5) | 9.5 s (5.4) | 25.4 s (21.6) | 80 MiB |
| 12 hours | 10.8 million | snapshot | 78 (68) | 32.1 s (27.3) | 127 s (109) | 81 MiB |
| 22 hours | 20 million | snapshot | 106 (92) | 43.3 s (36.8) | 170 s (147) | 82 MiB |
| 7 days | 151.2 million | snapshot | 165 (143) | 67.0 s (57.2) | 265 s (229) | 83 MiB |
| Empty | 22 million | snapshot | 165 (144) | 66.7 s (57.5) | 267 s (230) | 56 MiB |

A snapshot exceeds the floor by about 11 B per key, since it also carries versions and authors. With `--snapshot-min-bytes 4194304` on the
relay, five minutes take a snapshot too: 2.2 MB, in 3.3 to 3.8 s at 20 Mbit/s and 5.4 to 5.6 s at 5 Mbit/s.

Seven days use another history: add `--overwrites 4000000 --omitted-overwrites 147200000`. It draws 151.2 million Zipf keys, and
skips the first 147.2 million draws that repeat a key. The 4 million stored overwrites change the same 1,981,283 keys as all the draws. So the
snapshot has its full size, while the relay's log is far shorter than a week's.

### Tablets that return together

`go -C bench run . snapshot serve --timeout 30m`; the second row adds `--away 12h --returning 8 --empty 4`. The relay has 2 cores, and no two returning tablets stopped at the same block.
Two more tablets write and watch at 250 writes/s. All links have 20 Mbit/s and 80 ms.

| Tablets | Sent | Until the last is current | Relay CPU, peak RSS | Live write to visible, p99 (before) |
|---|---|---|---|---|
| 67, away 30 to 60 minutes | 1,024 MB | 85 s | 54 s, 238 MiB | 629 ms (427) |
| 8, away 7 to 12 hours, and 4 empty | 1,266 MB | 84 s | 58 s, 193 MiB | 400 ms (425) |

These tablets shared three cores and kept them busy throughout, so the times overstate those of separate devices.
The second row is of commit `b1ed945`, which had a lower memory limit during snapshots.

### Disk use

`go -C bench run . snapshot disk --timeout 30m`. The tablet receives every overwrite as a block, at about 27,000 a second.

| Overwrites, millions | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 |
|---|---|---|---|---|---|---|---|---|---|---|
| Peak since the last column, MB | 923 | 1,046 | 1,132 | 1,123 | 1,125 | 1,146 | 1,149 | 1,151 | 1,127 | 1,134 |

Its peak RSS was 88 MiB, and it wrote 640 B to disk per overwrite.

### Staged blocks

`go test ./internal/store -run '^$' -bench InstallWithStaged -benchtime 1x -count 3`, on 2 cores that other tests shared. A chain of 2 million
blocks is staged. The time is that of the queries and the switch, without the network. The live heap includes the store's caches.

| Staged blocks in the snapshot | Round trips | Time | Peak live heap |
|---|---|---|---|
| None | 61 | 2.5 to 4.7 s | 33 MiB |
| Half | 32 | 5.2 to 5.5 s | 41 MiB |
| All but one | 1 | 7.8 to 11.1 s | 45 MiB |
| All | 1 | 1.0 to 1.5 s | 35 MiB |

## Simulated seeds

Seeds 1 to 10,000 all pass at commit `b1ed945`. They take about 4 minutes on four AMD EPYC machines with 8 cores each, with `GOGC=400`.

| Measure | Result |
|---|---|
| Convergence after the faults: p50, p99, max | 1.3 s, 8.2 s, 17.6 s, without the wait for joining relays |
| Blocks written; received; received again | 27 million; 104 million; 0.32% |
| Crashes at a disk operation; of those, during a start or a rebuild | 13,928; 1,746 |
| Disks replaced: tablets; relays | 2,782; 1,060 |
| Salvages; rebuilds without a restart | 5,921; 498 |
| Snapshots; prunes | 6,574; 6,688 |

## The whole fleet, simulated

`fleetsim` runs 60 relays in a full mesh and 4,000 tablets, each connected to two relays. Round trips are 50 to 150 ms at
20 Mbit/s to a tablet, and 10 to 30 ms at 1 Gbit/s between relays. Random tablets write 250 work orders a second to Zipf-distributed keys,
starting from an empty dataset. A run measures 10 s and then requires equal heads everywhere. It takes about 5 minutes and 19 GB.

Latencies are simulated, over all pairs of a write and another node. Bytes include TCP and TLS headers. CPU is the real time
in the store and syncer, without encryption, sockets, disk or compactions, so it is a lower bound; [Fleet](#fleet) has that of real processes.

Each column is one run of seed 1, on 2 cores of a shared AMD EPYC.

| `go run ./cmd/fleetsim` | No fault | `-kill 1`: the root relay is down for 5 s |
|---|---|---|
| Write to visible: p50, p99, max | 348 ms, 593 ms, 679 ms | 346 ms, 585 ms, 5.1 s with that relay included |
| Last write to convergence | 0.5 s | 0.5 s |
| Copies of each block: tablets, relays | 1.0000, 1.0000 | 1.0000, 1.0002 |
| Parents per block | 65 | 69 |
| Tablet: in, out, share of a core | 22 kB/s, 0.6 kB/s, 0.4% | 23 kB/s, 0.7 kB/s, 0.4% |
| Mean relay | 85 kB/s, 1.5 MB/s, 5% | 101 kB/s, 1.6 MB/s, 7% |
| Busiest relay | 485 kB/s, 3.3 MB/s, 25% | 520 kB/s, 3.5 MB/s, 26% |

### Ten times the fleet

40,000 tablets at 2,500 writes/s do not fit in one process. They would need about 200 relays with 200 tablets each, since a node
remembers at most 256 relay addresses. A tablet's cost follows the write rate and the parents per block, and a relay's also its
number of subscribers. So these runs have the full write rate, fewer writers, and one relay with 200 tablets.

| `go run ./cmd/fleetsim -rate 2500` | `-relays 200 -tablets 200 -readers 200 -duration 3s` | `-relays 50 -tablets 1000 -readers 180 -duration 2s` | Extrapolated |
|---|---|---|---|
| Parents per block | 27 | 237 | 650 |
| Write to visible: p50, p99 | 0.6 s, 1.4 s | 0.9 s, 1.5 s | |
| Tablet: in, share of a core | 309 kB/s, 2.7% | 494 kB/s, 4.8% | 860 kB/s, 9% |
| Relay with 200 tablets: out, share of a core | 62 MB/s, 43% | 99 MB/s, 83% | 170 MB/s, 160% |
| Root of 200 relays, with one tablet | 63 MB/s, 143% | | |

The last column is linear in the parents per block, and assumes ten times today's. It omits the join blocks that more than
256 heads need. The p99 exceeds 1 s because, above 750 writes/s, a tablet uploads at most once a second.

Bandwidth is the first limit. Every tablet receives every write, which takes 2.5 to 7 Mbit/s. A relay needs 0.5 to 1.4 Gbit/s, and
the root twice that. The simulator limits each link, but not a relay's total.
