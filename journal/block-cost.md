# What a block costs a tablet and a relay

## The problem

Two regressions against 47eee03 were suspected: one catch-up of five minutes had taken 7.3 s instead of about 4, and a relay seemed to need more CPU time per live write.
A live write should cost a tablet 75 µs and 400 B of disk writes, and took about 115 µs and 1,040 B.

"Before" is 2bb644c1. The profiles are single runs of `perf` on a machine with a load of 20 to 50, so their proportions are more reliable than their sums.

## The slow catch-up was a compaction

It was no regression. On the busy machine, 2bb644c1 took 7.4 s in one of three runs, and 47eee03 took 5.9 and 6.0 s. Four of those five runs wrote 121 to 140 MB instead of 73.
A compaction waited for 1.5 s without a run, and the checkpoints of a catch-up by edits are further apart. Each start draws its own threshold of overlapping runs, so only some runs met one. It took 22 of the profile's 93 µs per write.

The store now has one meter of merged bytes, for which both the compactions and the value copier wait. The work is only postponed: in two short runs, the 12 s after the catch-up wrote 125 MB.

## Changes

| Change | Gain by itself |
|---|---|
| Another goroutine reads the bases of the next packs | It moves 16 of the 45 µs per write out of the goroutine that stores the packs, with their waits for the disk. It saves no CPU time, and a live push has no next pack. |
| The value cache keeps its totals of live records | 5.3 µs per live write. Every second with a deletion had scanned a table of 4 MiB. |
| The value cache counts successors, in one more bit of a slot | A relay's edits take 33 instead of 89 µs per write. It had looked up each base in the index, to exclude a concurrent edit. |
| A coder restores only the lines of its model that it has changed | `BenchmarkUpload`: 20 instead of 103 to 113 µs for one write, at each end. |
| A sender looks up the parents of a push only while they can change its form | `BenchmarkHeaders`, with and without those lookups: 58 and 32 µs per write for 67 tablets. |
| An edit applies without a list of tokens, and strings are skipped 8 bytes at a time | No gain above the noise of the live profiles, 2.9 and 3.0 µs. It is kept, since it needs no buffer. |
| One function for a binary decision and its counter | No gain above the noise. The decoder takes about 8 µs per write with warm CPU caches, 40% of that in those decisions. |

The fourth and fifth rows are the relay's regression. Edits in uploads had added a copy of 1.4 MB for each uploaded write, and the longer window had made each lookup several cache misses.

## Results

`bench orders --seed 71 --away 5m --mbit 20`, on 32 otherwise idle cores, with the order of the builds rotated. A column has the three runs in order. The machine's speed varied by half between them.

| Measure | 47eee03 | Before | After |
|---|---|---|---|
| Five minutes after 1.4M writes, s | 3.8, 4.6, 3.8 | 3.2, 4.4, 4.1 | 2.4, 3.5, 3.1 |
| The tablet's CPU time for it, s | 4.5, 5.7, 4.6 | 3.6, 5.6, 5.2 | 3.3, 4.9, 4.5 |
| Five minutes after 700,000 writes, s | 2.8, 3.8, 3.3 | 2.8, 4.0, 3.3 | 2.5, 2.8, 2.8 |
| Then `--live 45s`: the tablet's µs per write | 117, 136, 119 | 109, 122, 115 | 93, 109, 119 |
| Its disk writes, B | 1,549, 1,548, 1,039 | 1,048, 1,045, 1,043 | 1,049, 1,042, 1,041 |
| The relay's µs per write, with its import | 497, 569, 559 | 519, 595, 572 | 468, 525, 515 |

An earlier series ran beside two fleets, and always started 47eee03 first, before that load. It took 3.6 to 4.4 s, 5.4 to 5.6 s and 4.3 to 4.7 s for the first row, which I first read as a regression.
With `--live 100s` the tablet took 119 to 132, 113 to 126, and 113 to 138 µs; the 138 came with 2.8 kB of disk writes. On half a core the catch-up took 14 to 21 s before and 14 to 18 s after, so a slow tablet gains little.
In that series, `bench live --rate 250 --writers 16` cost both relays 1,699 to 1,929, 1,907 to 2,045, and 1,695 to 1,983 µs per write.

## Both targets of a live write are missed

This is the profile after the changes, with a full value cache and a cold page cache. It has 134 µs.

| Part | µs per write |
|---|---|
| Bases from the value cache; of that, starting the disk's reads | 18; 12 |
| Bases that the cache has evicted, from the index | 11 |
| Decoding and TLS | 21 |
| zstd for the log; S2 and the value cache | 13; 8 |
| Applying the edit, and the hash | 7 |
| The duplicate check and the commit | 11 |
| fsyncs, and the watermark | 10 |
| The Go runtime's monitor and scheduler, which `perf` inflates | 22 |
| The rest | 13 |

That profile precedes the watermark's two renames per view, which by their own benchmark add 0.4 to 2.5 µs per write at this rate. The results above include them.
Neither includes pruning. One prune of 128 MiB, with its copy of values, its scan for old names and a compaction, took 9 s of CPU time, which is about 25 µs for each write that it removed.

By the formats, the 1,040 B are about 440 for the value cache, 400 for the log's record, and 110 for the seal and the partly filled pages. None of these options was built, so their figures are estimates.

| Option | Disk writes | Why not |
|---|---|---|
| Log each push as received, with a whole value for every third version | About 400 B | A pack would need values of other files, which are superseded, pruned or not synced. Repair, retirement, backups and serving all rely on a pack being readable alone. |
| The log has the cache's records in place of zstd | About 700 B, and 13 µs less | The log grows by half, a damaged dictionary costs a whole file, and each pack for a peer is compressed again. |
| The cache stores differences to a whole record | About 830 B | Two cold reads for most bases, which are the largest part above. |
