# Catch-up speed

At the [baseline](baseline.md), a loopback catch-up was no faster than a NATS mirror. Both of the tablet's cores were busy and the relay
was not, so all the work went into the receiver. No change here alters the bytes on the wire. [Local calls](local-calls.md) has the
changes that trade some of this speed for latency.

## Each change against its parent

Builds ran in alternation, on 2 vCPUs of a shared AMD EPYC virtual machine, without the link proxy. A run ended when the tablet's heads
equalled the relay's, which verifies every hash but does not scan the state. Times are seconds, as median (range). The measurements
were made after the commits, and several show that the expected gain is not there.

One million blocks, five runs each:

| Commit | Change | History | Before | After | |
|---|---|---|---|---|---|
| 30168dc | Defer compactions | chain | 3.70 (3.21 to 3.78) | 3.22 (3.17 to 3.40) | and 13% fewer bytes written |
| 7bab9e4 | Radix-sort checkpoints | chain | 3.22 | 2.95 (2.60 to 3.70) | CPU 5.3 to 4.5 |
| 1893362 | Prefetch memtable slots | chain | 2.95 | 2.42 (2.31 to 2.82) | |
| 3c5e949 | Expand links by runs | fleet | 4.73 (4.33 to 4.99) | 4.68 (4.09 to 4.92) | no gain |
| 7dbcccb | Reuse value buffers (with 3c5e949) | chain | 2.42 | 2.45 (2.33 to 2.64) | no gain |
| 5413e56 | Hash chains in the sender's window | chain | 2.45 (2.32 to 2.52) | 2.45 (2.24 to 2.57) | none for the tablet; three runs |
| a2eff09 | Share fsyncs between packs | chain | 2.45 | 2.13 (2.05 to 2.24) | |
| c041b01 | Wait for a checkpoint outside the lock | chain | 2.13 | 2.17 (2.07 to 2.36) | meant for `Put` latency |
| cf9e67f | Hash on another goroutine | chain | 2.13 (2.09 to 2.26) | 2.13 (2.01 to 2.22) | |
| | | fleet | 4.33 (4.29 to 4.47) | 3.72 (3.70 to 3.80) | |

A chain of two million blocks, six runs each:

| Commit | Change | Before | After |
|---|---|---|---|
| 304ba51 | Gather a checkpoint's key bytes | 3.24 (3.17 to 3.60) | 3.24 (3.01 to 3.59) |
| df2353d | Write runs in 256 KiB calls | 3.24 | 3.12 (2.85 to 3.37) |
| 745f91c | Yield while writing a run | 3.12 | 2.96 (2.86 to 3.49) |
| 1897751 | Yield between stages | 3.18 (3.09 to 3.42) | 3.24 (3.18 to 3.33) |
| fa11657 | Reuse key and link buffers | 3.24 | 3.24 (2.81 to 3.48) |
| c826fdf | Yield while sorting | 3.24 | 3.52 (3.25 to 3.97) |
| 2c09302 | Write a checkpoint's two large tables concurrently | 3.33 (3.17 to 3.88) | 3.26 (2.90 to 3.50) |
| 60c7440 | Yield less often in a checkpoint | 3.26 | 2.81 (2.43 to 2.99) |

A yield gives up a whole turn. With turns shorter than those of the other stages, the checkpoint fell behind, and the catch-up then
stood still for 50 ms per memtable. A CPU profile does not show that; merged blocks over time did.

67321ef compresses live packs against a shared dictionary: 118.4 to 95.9 B per block in `BenchmarkLiveBytes`.

## What failed

| Attempt | Result |
|---|---|
| Rank a block's 40 parents in a bitmap of hash prefixes | 0.45 s per 1.67 s of SHA-256, the same as the bucket sort |
| Filter one sorted list of recent parents (1dd5392) | 8.3% of the CPU time, against 7.0% |
| `GOMAXPROCS=4` on 2 cores | 4.1 and 4.4 s, against 3.5 and 3.6 |
| `GOGC=800` with a 500 MiB limit | 3.2 and 4.0 s at 340 MiB; the collector is not the limit |
| A queue of 3 or 12 packs instead of 6 | 2.98 and 2.84 s, against 2.95 (2.48 to 3.11) |
| An fsync every 60 ms instead of 15 | 2.86 s |
| Memtables of 128k entries instead of 192k | 2.77 s (2.63 to 3.36) |
| Credit every 40 KiB instead of 16 | 2.69 s (2.61 to 3.17); inside the range, and too coarse for the smallest window |

## Total

`compare --link loopback --idle`, the baseline and 9baa640 in alternation, with the state verified:

| Thousands of writes/s | Baseline | 9baa640 |
|---|---|---|
| Chain | 242, 235, 406 | 505, 441, 719 |
| Fleet | 185, 159, 227 | 340, 281, 206 |
| Fleet by snapshot, which also has [other changes](snapshots.md) | 166, 186, 262 | 687, 673, 786 |

Bytes written until idle fell from 1,550 to 1,368 MB on the chain, and from 1,769 to 1,055 MB on the fleet's history. The restart
after a catch-up fell from 1.1 to 1.4 s to 0.06 to 0.3 s, and feeding 67 tablets from 16.1 to 11.0 s.

## Hashing 16 blocks at once

On the fleet's history, SHA-256 and the sorting of 40 parents were still 2.7 of 5.5 µs per block. Concurrent blocks do not contain each
other's hashes, so 61664ce hashes one in each AVX-512 lane, and refills a lane as soon as its block ends. With under four busy lanes it uses the
SHA instructions, so a chain loses nothing. It also ranks the parents by comparing all pairs of hash prefixes, which has no branches.

| Thousands of writes/s, alternating | Without | With |
|---|---|---|
| 6 vCPUs, switched by `GODEBUG=cpu.avx512f=off`, four runs | 316 (292 to 332) | 421 (407 to 437) |
| 32 vCPUs, against its parent, five runs | 378 (338 to 386) | 373 (352 to 390) |

The second row looked like a refutation. Both kinds of machine report "AMD EPYC", but two later ones of that kind had no AVX-512. ARM tablets
have none either, so the gain goes mostly to relays, which always catch up by blocks.

The target of twice NATS is still missed, since NATS moves half as many writes. What remains is spread thinly; the largest part is the checkpoint, at a third
of a chain's CPU time. A table writer of our own might save half of the tenth that Pebble's takes. It was not built.

The [work on latency and memory](local-calls.md) cost the chain about 5%: 2.88 s (2.80 to 3.10) at b1ed945, against 2.74 s (2.51 to 2.75) at 9b81b6e.
The same 20 million blocks took 39 s in one run and 76 to 79 s in three runs 40 minutes later, with a slightly newer build and the same virtual machine. Only alternating runs compare.
