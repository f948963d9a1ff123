# Local calls

The targets: a lone durable `Put` at 70% of the disk's fsync rate, 30,000 a second from 64 writers, and a p99 of 5 ms for `Get` and 50 ms
for `Put` during a catch-up. Each change was measured against its parent, in six alternating runs with 2 million keys, on 2 vCPUs of an
AMD EPYC virtual machine. Figures are median (range).

## Throughput

| Commit | Change | Call | Before, thousands/s | After |
|---|---|---|---|---|
| cf57645 | Read versions before the commit lock | batch | 79 (77 to 90) | 96 (88 to 121) |
| | | 64 writers | 21.2 (20.1 to 22.4) | 16.3 (15.3 to 17.1) |
| 65caefd | Take a watched value from its pack | watch | 30 (23 to 37) | 61 (57 to 73) |
| d8b510a | Write small records over zeros | 1 writer | 2.1 (2.0 to 2.3) | 2.8 (2.6 to 3.0) |
| a34e41e | One writer commits and syncs for all | 64 writers | 18.6 (16.5 to 19.4) | 42 (38 to 50) |
| 01cac33 | Leave small local packs uncompressed | 64 writers | 42 | 53 (48 to 62) |
| e9b3f79 | No zeros after a large record (with four other commits) | 64 writers | 53 (50 to 58) | 44 (42 to 47) |
| 1731d52 | Limit concurrent lookups | 64 writers | 44 | 41 (39 to 46) |
| a72c048 | Zeros again after a large local record | 64 writers | 37 (36 to 43) | 47 (43 to 53) |
| 517fa73 | Double the value column | import | 85 (77 to 94) | 91 (82 to 96) |
| 9bd30c4 | Read versions while the previous group commits | import | 90 (75 to 93) | 125 (113 to 130) |

The runs with 64 writers made 30,000 calls, which end before the first compaction. The longer run of `bench local` is slower.

A lone writer misses its target on disks whose fsync takes 0.15 to 0.3 ms. In a profile, a `Put` spends about 27 µs of CPU time on its key's versions, 26 on the
commit and 11 on waking readers. Under the memory cap, the lookup may also read the disk. These are shares of the fsync rate, in alternating runs:

| Comparison | Before | After |
|---|---|---|
| The writer no longer wakes the fsync goroutine (part of a549678); a gain was expected | 48%, 57%, 43% | 47%, 45%, 41% |
| 9b81b6e and b1ed945, with all the work on the heap below | 57%, 48%, 64% | 42%, 44%, 51% |

The second row is probably a real loss, and its cause was not found. 64 writers made 30, 24 and 39 thousand calls a second before, and 24, 26 and 30 after.
Smaller blocks would shorten the lookup, but Pebble would use them for the values too; see [the index's tables](storage-layout.md).

## Latency during a catch-up

The benchmark was wrong twice, both times in the product's favour (1b81a0c). Its ticker dropped ticks during a stall, which hid 40% of
the reads, and it ran without a tablet's soft memory limit. This is the p99 in ms on loopback, after both were fixed:

| Commit | Change | `Get` | `Put` |
|---|---|---|---|
| 1dc1c9f | | 34 (25 to 74) | 45 (40 to 61) |
| 1897751 | Yield between the stages | 17 (16 to 24) | 24 (23 to 38) |
| fa11657 | Reuse key and link buffers | 19 (16 to 23) | 22 (17 to 25) |
| e9b3f79 | No zeros after a large record | 18 (17 to 24) | 26 (22 to 36) |
| c826fdf | Yield while sorting | 12 (11 to 13) | 16 (12 to 17) |
| 998505b | Keep one zstd encoder and decoder | 11 (10 to 14) | 16 (13 to 18) |
| 1731d52 | Limit concurrent lookups | 13 (11 to 15) | 14 (13 to 18) |
| 434374a | Close a segment outside the lock (parent: 10 and 17) | 10 (9 to 13) | 17 (15 to 33) |
| 60c7440 | Yield less often (parent: 10 and 21) | 12 (10 to 16) | 22 (20 to 41) |

The first guess was slow lookups. An execution trace showed the scheduler instead: Go runs a woken goroutine ahead of its queue, so three
stages that wake each other hold both cores for whole time slices. `GOMAXPROCS=4` made it worse, 53 ms against 18 in one run.

One traced run collapsed: the catch-up took 84 s, and `Get` had a median of 3 s. Thousands of lookups in flight kept the heap at its soft
limit, which slowed each of them below the arrival rate. 1731d52 allows two per core. It costs a little throughput, and made a collapse rarer.

`Get` still missed its target. The longest stalls in a trace were the garbage collector's, whose mark phase covered a quarter of the catch-up.

The WAN was assumed to be the easy case, since it leaves the cores mostly idle, and was measured last. It is worse: 7 to 200 ms in six runs.
A soft limit of 80 MiB instead of 64 gave 4, 10 and 11 ms; its RSS was not measured.

### A smaller heap, and what it did not explain

During a checkpoint the live heap was 42 to 46 MB against a goal of 47, since the next memtable was reserved in full. On one machine 9b81b6e still
collapsed, with a p99 of 0.27, 16 and 4.1 s. The expectation was that less garbage collection would meet the target. On the WAN it nearly did. On loopback, a
run with a limit of 900 MiB still had a p99 of 10 to 13 ms. Listing what held each processor in an execution trace found the rest.

This is the p99 of `Get` in ms, each run listed, on hosts that stole up to 16% of the CPU time. Loopback runs alternated.

| Commit | Change | Before | After |
|---|---|---|---|
| 88e4cfb | Paged memtables, reused iterators, fewer cached live packs | 20, 31, 39 | 14, 17, 29 |
| e260205 | Shorter turns in a checkpoint; no clear gain | 14, 17, 29 | 15, 22, 18 |
| ac254c0 | Yield in a walk of the log, which the upload of local writes makes | 17, 17 | 12, 8 |
| | All of these and the limit of 68 MiB, on the WAN (another machine before) | 150, 33 | 4.5, 5.6 |
| 15a5c4c | Size the hash tables at the first pack; a rehash held the lock for 8 ms | 12, 11, 14 | 9, 11, 11 |
| 4116771 | Remember absent keys, and yield in compactions | 10, 11, 9 | 11, 10, 11 |
| | The same on the WAN, with 15a5c4c | 4.5, 5.6 | 3.6, 2.9 |
| e2bb268 | Allocate the hash tables outside the lock; their page faults took 10 ms | 13, 10, 10 | 8, 8, 11 |

| What failed | Result |
|---|---|
| Sleep instead of yielding while local calls run, so that an idle processor steals them (f4ecb14) | At 0.3 ms: 9, 14, 17 against 9, 8, 17, and a catch-up 30% longer. At 1 ms: no better, and 70% longer. |
| `GOMAXPROCS=3` | 20, 20 against 12, 8 |
| Hand over the processor before each fsync, by `runtime.entersyscallblock` | `Get` unchanged; the median `Put` rose from 2 to 7 ms |

What remains on loopback is in the runtime. A busy processor never takes another's goroutines or timers, so they wait for 3 to 7 ms
whenever that one is in an fsync or ends a collection.

### A following tablet's memory

The target is 64 MiB of RSS. Four tablets with different builds followed the same 700 writes a second on 2 million keys, and served reads and scans. Single runs:

| Design | Peak RSS, MiB | CPU time against 9b81b6e |
|---|---|---|
| 9b81b6e | 84 | |
| 88e4cfb, and an executable 6 MB smaller (0b3e41e), which saves 3 MiB | 78 to 81 | 0.85 |
| The same with `GOGC=50` | 71 | 0.89 |
| A limit of 41 MiB that 24 quick collections raise (a549678); a checkpoint raised it | 81 | 1.02 |
| Raised by large packs instead (05c62f9); live packs were large too | 85 | 0.93 |
| **42 MiB, raised by 1 MiB/s of packs or 100 collections (766c152)** | 59 | 0.99 |

That rule missed snapshots, whose chunks are not packs: 67 returning tablets on three cores took 139 s instead of 82. Any decoded chunk now raises
the limit (6fe22fd), which takes such a tablet from 49 to 80 MiB. The 67 then took 85 s, and 194 s with a shorter history while three other benchmarks
loaded the machine. Twelve tablets, with the three builds side by side on rotating cores:

| Build | Until the last is current, s |
|---|---|
| 9b81b6e | 22.6, 22.9, 19.7 |
| b1ed945 | 35.2, 28.0, 24.4 |
| 6fe22fd | 21.7, 19.9, 22.3 |

Memtables in mapped memory were rejected on paper: they count toward RSS all the same, and scans and snapshots hold them for any length of time.
