# The index's tables

A merge records only where a value is in the log. A background task then copies values into key order, and Pebble compacts them. That
costs several times the CPU of the catch-up itself, and most of a tablet's flash writes.

## Compression and block size

A chain of 2 million blocks, from the start of the catch-up until idle. The three builds ran once, side by side, each on 2 vCPUs of an
AMD EPYC virtual machine. The reads are medians of six alternating runs.

| Compacted values | CPU, s | Disk, MB | Written, MB | Uniform `Get`, µs | Scan, keys/s |
|---|---|---|---|---|---|
| zstd 1, 16 KiB blocks (df6de54) | 33.7 | 500 | 1,235 | 113 | 434,000 |
| **Snappy, 16 KiB blocks (bc5e3af)** | 25.7 | 554 | 1,366 | 73 | 638,000 |
| Snappy, 8 KiB blocks | 28.2 | 596 | 1,620 | | |

zstd was chosen first, to save flash. It saves a tenth, and Pebble without cgo allocates a new decoder for every block that it reads.
Measured against its parent on 1 million blocks, df6de54 raised the CPU time from 10.2 s (9.1 to 10.5) to 14.3 s (12.8 to 18.8). So
the values went back to Snappy. Smaller blocks would suit the keys and not the values, but Pebble sets the size per level.

Copying values through one reused buffer, in larger runs (479f9d1), changed neither the CPU time (10.2 s) nor the bytes written (530 MB).

## Bloom filters

A table has one filter, which a cache miss reads whole. That is about 250 kB for a compacted table of keys, against a cache of 6 MiB.
A heap profile of 64 writers showed 800 MB of blocks allocated in 2 s. The figure below is the p99 of `Get` during a catch-up.

| Option | Before and after, ms |
|---|---|
| **Filters only for uncompacted runs (1dc1c9f)** | 43 (29 to 60), 34 (25 to 74); an idle `Get` is unchanged |
| No filters for the runs of keys either | 53, 95; one run each |
| 6 bits per key instead of 10 (f703e31) | 11 and 12, then 13 and 37 |

The first gain is within the noise. The change stays because it also spares compactions the work of building filters.

## Reused iterators

Each lookup built a Pebble iterator over every uncompacted run, 11 kB of garbage after an import. 88e4cfb keeps four, and drops them at each
ingestion and compaction. Together with cd71d72, in which a watcher keeps its pack, a `watch` of 2 million events fell from 40 s to 19 and 20 s. The two were not timed apart.

A sender that lacks its peer's heads looks them up at every step: 15% of a tablet's CPU time in one profile, whose relay had collected the heads of many runs.
4116771 remembers absent keys for as long as the iterators.

The first version dropped both only after an ingestion. A review found that Pebble publishes a run earlier, so a read could go back in time during a snapshot's
switch. Since 88bb688 nothing is cached during an ingestion.

## Still slow

The first scan after a catch-up or import copies the values itself. Its 24 s for 2 million keys were partly the benchmark's fault: it held 22 MiB, not the assumed 16,
which kept the collector running. With the right allowance and a smaller live heap it takes 13 s, of which 7.6 s are the copy on one core. Copying on two
would need a second buffer of 12 MiB.
