# How catch-up is benchmarked

A speed ratio against a peer is only as good as the peer's settings and the realism of the history. This entry records
how both were chosen. bench/README.md has the commands.

## NATS's fastest settings

nats-server 2.15.3, the newest release that builds with Go 1.26. The history is a chain with distinct keys, 351 B per
write and a floor of 69.6 B. The receiver had 2 cores of a 32-core AMD EPYC virtual machine that ran other work too, so
every run is listed. Rates are thousands of writes a second.

| Loopback, 2M writes | Rate | Wire B/write | Peak RSS, MiB |
|---|---|---|---|
| default (`s2_auto`) | 84, 115 | 146 to 152 | 1,267 to 1,479 |
| compression off | 87, 110 | 481 | 1,345 to 1,446 |
| off, async persistence | 128, 146 | 481 | 1,463 to 1,587 |
| off, async, `GOGC=400` | 126, 134 | 481 | 2,242 to 2,276 |
| `s2_fast`, async | 137, 163 | 131 to 133 | 1,567 to 1,807 |
| `s2_fast`, async, `GOGC=400` | 146, 146, 157, 155 | 131 to 132 | 2,243 to 2,319 |
| `s2_better`, async | 167, 162 | 117 | 1,701 to 1,790 |
| **`s2_better`, async, `GOGC=400`** | 184, 140 | 116 to 117 | 2,217 to 2,248 |

| WAN, 200k writes | Rate | Wire B/write | Link use |
|---|---|---|---|
| default | 18.4 | 103 | 76% |
| `s2_fast` | 19.1 | 121 | 93% |
| `s2_better` | 20.8 | 112 | 93% |
| `s2_best` | 17.2 | 100 | 68% |
| **`s2_better`, async, `GOGC=400`** | 20.9 | 111 | 93% |
| `s2_best`, async, `GOGC=400` | 17.0 | 100 | 68% |

| WAN cut every 3 s, 200k writes | Rate | Wire B/write | Link use |
|---|---|---|---|
| default (reconnect after 1 s) | 7.5 | 130 | 39% |
| `s2_best`, reconnect 10 ms | 9.7 | 104 | 41% |
| `s2_fast`, async, reconnect 10 ms | 11.8 | 127 | 60% |
| `s2_better`, reconnect 10 ms | 13.4, 12.2 | 133 to 140 | 68% to 71% |
| **`s2_better`, async, `GOGC=400`, reconnect 10 ms** | 14.0 | 115 | 64% |
| the same, reconnect 1 ms | 13.7 | 125 | 68% |

| 1 Mbit/s, 300 ms, 20k writes | Rate | Wire B/write | Link use |
|---|---|---|---|
| default | 1.10 | 101 | 88% |
| `s2_fast` | 0.87 | 132 | 91% |
| `s2_better` | 0.97 | 116 | 90% |
| **`s2_best`** | 1.10 | 100 | 88% |

The bold rows are `--nats fastest`. Asynchronous persistence by itself gains 30% to 50% on loopback, and the short
reconnect interval gains most of the difference under cuts. The effect of `GOGC` is within the noise.

Two first guesses were wrong. Turning compression off does not help on loopback, where it quadruples the bytes that
pass through the proxy. `s2_best` sends the fewest bytes on the WAN but cannot fill the link, and the hub's CPU time
rises from 2 s to 8 s.

Not tried: memory storage, which keeps nothing across a restart, and mirrors from a durable consumer.

**A bound that follows.** At the floor, 20 Mbit/s carries 35,900 writes a second. No system that sends the floor's
bytes can be more than 1.7 times as fast as NATS on the WAN, or, under cuts, 2.6 times its fastest setting and 4.8 times
its default.

## The fleet-shaped history

Running 4,000 real writers for 20 million blocks would take a day, so `internal/history` computes what each would have
seen.

- *Each writer sees a prefix of one global log.* Rejected on paper: every block's parents are then one contiguous run of
  the log, which flatters a run-length link encoding.
- *Per-pair delays.* Chosen. Each writer has an access delay of 40 to 150 ms and a clock offset of up to 500 ms. Relays
  lie in a plane and push every 100 ms. Delays obey the triangle inequality, so what a writer holds is closed under
  ancestors, and a test checks each block's parents and `supersedes` against its ancestor set. At 250 writes a second
  this gives 40 parents per block. Generation takes 10 µs per block.

The generator computes the final state by itself, so a benchmark also checks the store's merge against a second
implementation.

The seeded relay holds full packs, like one that caught up. A relay that received its history live holds small ones
until it repacks them, and these benchmarks do not measure that.

## The link proxy

A proxy that only sleeps leaves the sender's socket buffer as a hidden queue, and Linux sizes that buffer by the segment
size, 64 kB on loopback. The proxy therefore advertises 1,460 B segments and a 64 KiB receive buffer. One connection
still echoes 326 MB/s, four times what uncompressed NATS needs.
