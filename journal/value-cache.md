# Reading a base, and copying values late

An edit needs its base, the value that it changes. A profile of a tablet that follows the Orders workload showed 211 µs per write for that:
68 to find the version in the index, and 143 to decompress a block of the index or a pack of 256 KiB. A relay paid as much to compute the edit.
The same tablet wrote 5 kB to flash per write. 3.9 kB of that were compactions, since each run of 4 MiB of values spans the keys of all open orders.

All figures are single runs on a shared AMD EPYC virtual machine with a load of 50 to 130 on 32 cores. Bytes are reliable, and CPU times vary by a third.

## Where a value is read from

A base is 94,000 writes old at the median and 1.1 million at the 99th percentile, so a cache in memory cannot hold it. An earlier prototype compared layouts on disk.

| Option | Result |
|---|---|
| Edits on disk, each with a pointer to its base | 3.7 reads and 12 kB from the disk per write. Rejected. |
| **One record per value, in a cache beside the log** | One read. It writes each value a second time. |
| One record per value as the log itself | Not built, for lack of time. It would save the cache's 460 B per write and the recompression. It needs a new store format, a dictionary that must be repairable, and packs that are rebuilt for every peer. |

The cache names a record by its key and 16 bits of its version, which is how an edit names its base. So a tablet needs no lookup of the version, and a relay
finds a base that it has just superseded. The prototype's table, from a key to its last record, could not do the second. A full set of the table evicts
superseded records first, so 4 MiB of slots cover a million writes.

The table is rebuilt from a journal of 6 bytes per change, in the background: 0.1 to 0.3 s for a full cache. Saving the table itself would have cost 4 MiB per
save, and a scan of the records after a crash.

### Compression

30,000 Orders values of 1,162 B, with a dictionary of 32 KiB and warm CPU caches.

| Record | Size, B | Encode, µs | Decode, µs |
|---|---|---|---|
| **S2** | 426 | 5.5 | 1.9 |
| S2, better level | 395 | 15.7 | 2.8 |
| S2, and then one Huffman table per file | 353 | 8.6 | 3.9 |
| zstd, fastest level, dictionary of text alone | 345 | 21.6 | 5.3 |
| zstd, fastest level, dictionary with entropy tables | 299 | 13.7 | 3.4 |

S2 is the fastest, and its dictionary is simply the start of the file. That needs no training, and no file contains a value of an older one, so pruning erases
values file by file. A dictionary of 64 KiB saves only 16 B. zstd would save 127 B per write, and is the next step if flash writes matter more than CPU time.

A received pack is still compressed for the log. zstd's fastest level takes 16 µs per write instead of 25 with cold CPU caches, for 287 B instead of 285.

## When a value is copied into key order

The copier follows the cache's evictions, and leaves out the values that have been superseded by then. No clock is involved: at a low rate
the values simply stay in the cache for longer. Values that the cache lacks are copied as before, so a long catch-up by whole values is unchanged.

Only the checkpointed state may declare a value dead. A damaged log is cut back as far as the checkpoint, and an older version is then live again.
While a scan of an earlier state is open, nothing is left out, since pruning could otherwise remove a value that the scan has yet to read.

| How the copier finds the live values | CPU time for a backlog of 800,000 writes |
|---|---|
| Sort the keys of 40,000 writes, and look each up | 13.6 s |
| **One pass over the state, into a bit set by log position** | 4.5 s |

The first was written for one run at a time, where it cost little. But a snapshot can be installed only when the whole backlog is copied. That copy now
starts with the download. Installing above an uncopied log would avoid it, but a later copy could then add a value that the snapshot has removed.

### What went wrong on the way

- A deletion made the copier run within 10 s, so that a mass deletion frees space. Orders has deletions all the time, which would have ended every delay. The store now
  samples the sizes that the waiting deletions free, and copies only for a sixteenth of the index. The sample does not survive a restart.
- A short catch-up by whole values left a gap in the cache, and so forced the copy of the whole hour before it. Up to 96 MiB of such packs are now decoded for the cache.
- One cached record sufficed to start that decoding, so an empty tablet paid for it too, with nothing to gain. It now needs a cache of one value run.
  See [the cost for whole values](#what-it-costs-a-catch-up-by-whole-values).
- The first measurement showed 25 MiB more RSS. That binary had been built with cgo, unlike a release.

## Results

`bench orders`, a tablet that is five minutes behind with a cold page cache, and then follows live writes. The live figures are per write.

| Build | Writes before | Catch-up | Tablet's CPU for it, s | Live: writes/s, duration | CPU, µs | Written, B | RSS, MiB |
|---|---|---|---|---|---|---|---|
| Before | 700,000 | 10.4 s at 20 Mbit/s, whole values | 4.6 | 250, 90 s | 422 | 4,467 | 83 |
| Before | 700,000 | 34.0 s at 5 Mbit/s | 25.1 | 250, 90 s | 473 | 6,127 | 86 |
| Cache alone, half filled | 700,000 | 24.2 s at 5 Mbit/s | 20.6 | 250, 90 s | 487 | 11,506 | cgo |
| With the delayed copy; two runs | 700,000 | 17.1 and 22.0 s at 5 Mbit/s | 17.6, 20.2 | 250, 50 and 40 s | 270, 261 | 1,113, 1,495 | cgo |
| With the column coder too, before any eviction | 1,700,000 | 15.9 s at 5 Mbit/s | 9.2 | 250, 40 s | 151 | 1,091 | 85 |
| With stored segments too, and a full cache | 1,700,000 | 5.5 s at 20 Mbit/s | 6.2 | 250, 150 s | 227 | 1,268 | 84 |
| The same | 1,700,000 | 20.6 s at 20 Mbit/s, with 2,000 writes/s | 14.7 | 2,000, 100 s | 141 | 2,983 | 82 |

The cache alone gained nothing live in its one run, whose bytes suggest a large compaction. With it, the relay's CPU time for the catch-up fell from 31.0 to 17.7 s.

A window of 150 s at 250 writes/s has at most one value run, and seldom a compaction. The last row has 200,000 writes, and is the better guide to flash wear: about
3 kB per write. It was not broken down, and compaction is the likely rest. So the targets of 120 µs, 1.2 kB and 64 MiB are missed.
The old build has no figure at that rate, since the benchmark ended with an EOF, probably at the end of its prepared writes.

### What it costs a scan

A scan of 543,000 keys through the store, on 2 cores, with 800,000 writes uncopied.

| Page cache | All values copied | Delayed copy | The next scan |
|---|---|---|---|
| Warm | 2.9 s | 5.0 s | 4.4 s |
| Cold | 3.5 s | 15.3 s | 5.0 s |

A scan counts the time that it waits for records, and copies one run for each 200 ms. So the cold scan wrote 163 MB, and the warm one 15 MB.
An app that scans all keys often, on a device that cannot keep the cache in memory, gives back part of the saved writes.

### What it costs a catch-up by state

`go -C bench run . orders --writes 1600000 --seed 23 --away 1h --mbit 20`, three alternating runs on an idle machine.

| Build | Time, s | MB | Tablet's CPU, s | Tablet's disk writes, MB |
|---|---|---|---|---|
| caf0db8 | 17.5 to 17.6 | 28.7 | 14.4 | 251 |
| f2f3c66 | 20.4 to 21.1 | 26.0 | 29.7 | 952 |

These runs were not profiled, and f2f3c66 also has the new coder, whose chunks decode 1.7 times slower. The likely cause of the writes is that an installation first copies
the delayed values, although the snapshot supersedes many of them. The delay stays, since it saves a live tablet at least 1.5 kB for every write in the runs above.
Two options are untried: copying only the values that survive the installation, and taking blocks for an absence of this length, which the stored segments now send at 40 B per write.

### What it costs a catch-up by whole values

`go -C bench run . compare --nats none --link loopback --shape fleet --writes 400000`, an empty tablet, two alternating runs at a load of 110 to 170.

| Build | Time, s | Tablet's CPU, s | Relay's CPU, s | Tablet's disk, MB |
|---|---|---|---|---|
| 9107b19, before the cache and stored segments | 2.0, 2.1 | 2.5 | 0.6 | 73 |
| Decoding for any cache | 2.7, 3.2 | 3.1 | 1.1 | 114 |
| **Decoding for a cache of at least one value run** | 2.5, 2.6 | 3.1 | 1.4 | 75 |

In a profile of the second build, decoding and caching took 35% of the tablet's samples in the first 2.5 s, all under the commit lock.
The limit restores the disk use, but only part of the time: the target of at most 10% more time is still missed, and the rest is untraced.
Without the relay's segment encoder, single runs took 0.1 to 0.3 s less, which is within the noise.
A tablet with a larger cache still decodes up to 96 MiB of a catch-up. That is deliberate, since the copy that a gap makes due costs more.
