# What dots cost a catch-up

## Problem

Format 2 gives each block a dot, and each merge updates the context. As first written, the store took 2.2 times as long to ingest a
history of 4,000 writers (`BenchmarkIngest` in `internal/history`). The goal was at most 10% more than without dots.

All times are from a shared 32-core machine with a load near 40, and vary by about 10%. Old and new builds ran side by side, on two cores each.

## Changes

| Step | Store alone, 4,000 writers, ns per block |
|---|---|
| Without dots | 1,160 |
| One index mutation per block, and one read per writer and memtable | 2,590 |
| A typed table in the memtable, which the next memtable keeps as its cache | 2,150 |
| No zstd for dots of many writers, and `block.WriterIndex` instead of three maps | 1,400, beside 1,030 without dots |

A pack on disk introduces nearly each of its writers, and compressing those random bytes took 420 ns per block. Coding the writer's hour as a
difference instead takes 1.6 B per block more than zstd did, and up to 2 B per writer less than the plain 8 bytes.

| Step | Whole tablet, 1M blocks of one writer, CPU seconds |
|---|---|
| Without dots | 2.9 and 3.1, in two series |
| With dots, and without reused buffers | 3.7, in the first series |
| Values of a large pack in a reused buffer until they are hashed | 3.5 in the first, 3.75 in the second |
| A checkpoint loads 256 dots in one loop, so that their cache misses overlap | 3.6, in the second |

Reused buffers had been removed, since earlier wall-clock times showed no gain. CPU time does show one. Only the values' buffer is back: it
never leaves `Resolve`, whereas that of the keys needed a call of `Release` from each user.

## Result

The goal is missed for CPU time. What remains has no single cause: larger blocks in memory, more garbage, and a dot in each index entry.

| Figure | Without dots | With dots |
|---|---|---|
| Ingest of full packs, one writer, ns per block | 1,010 | 1,150 |
| The same, 4,000 writers | 1,190 | 1,600 |
| Ingest of packs of 25 blocks, one writer; 4,000 writers | 9,300; 14,200 | 9,600; 16,300 |
| Local write without a real fsync, alone; in a batch of 100, ns | 24,500; 7,400 | 27,400; 7,600 |
| Stream, B per block, one writer; 4,000 writers | 68.65; 75.9 | 68.67; 77.9 |
| Log and index before values are copied, B per block, one writer; 4,000 writers | 155; 171 | 161; 187 |

The context stays on disk (`BenchmarkManyWriters` in `internal/store`, with a tablet's limits). The index figure follows a prune, and
includes tables that await compaction. A new writer costs a read of the index, which makes this history ten times slower than a usual one, or more.

| Writers | Peak live heap, MiB | Start, ms | Index, B per writer | Ingest and prune, s |
|---|---|---|---|---|
| 100,000 | 19 | 3 | 110 | 1.3 |
| 1,000,000 | 35 | 4 | 91 | 21 |
| 5,000,000 | 39 | 9 | 81 | 167 |
