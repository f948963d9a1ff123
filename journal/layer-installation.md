# Installing layers without decoding them

## The problem

An hour away brought a tablet about 26 MB, and cost it over 20 s of CPU time and up to 1.2 GB of writes. It decoded every value and compressed it again into the index, and before that copied every delayed value from the log into the index.
On half a core that, and not the link, set the time of a catch-up. The targets were 0.05 s of CPU time per MB received, 1.2 times those bytes written, a cold `Get` of 1 ms at p99, and 25 s for a scan of 2 million keys.

## Options

| Option | Work per key | Reads |
|---|---|---|
| Eager: decode each value into the index | The merge, the decoder, and about 550 B of index | Unchanged |
| **Lazy values: an index entry refers to the record** | The merge, and about 60 B of index | A value is decoded when it is read |
| Lazy entries too: the layers are levels below the index | None | Every lookup and scan merges up to 30 files |

Both of the first two were built. The eager one was `Snapshot.IsEager` from commit 34570d5d until the commit that added this file. No node takes it, since a relay needs the blocks. Its code still decodes the chains that are too long.

The third was not built. It alone can reach 1.2 times the bytes. But a tablet must find the edits whose base its own writes have superseded before the switch, and must apply the rules for forks and purges, and both need the local versions of each key.
Every reader of the index would also need a second source: writes, digests, names, the search for conflicts, and the reader of a damaged index.

## Results

The work orders of `bench orders --writes 1400000 --seed 71`: 512,000 keys of 1.4 kB. A driver called the store directly, on two cores of a machine with a load of 80 to 300, so all times are high, and the disk's times vary most.
The tablet of the hour had missed 900,000 writes, and had most of its values only in the log and the value cache. It got 6 layers of 23.6 MB with 476,000 records. The empty one got 6 layers of 69.7 MB.

| | Lazy | Eager |
|---|---|---|
| An hour: CPU time, three alternating runs | 1.04, 1.23, 1.39 s | 10.3, 9.6, 10.7 s |
| An hour: written besides the files; a compaction within 8 s | 30.4 MB; 12 MB | 196 MB; 12 MB |
| Empty: CPU time; written besides the files (one run) | 1.2 s; 26 MB | 15.7 s; 398 MB |
| Empty: the state on disk | 93 MB | 381 MB |

Reads of the tablet that was empty, one run each. Cold means that the files had left the page cache.

| | Lazy | Eager |
|---|---|---|
| `Get`, p50 and p99 | 59, 261 µs | 28, 79 µs |
| Cold `Get` | 0.27, 1.7 ms | 0.24, 1.9 ms |
| 100 keys | 2.3, 4.0 ms | 0.34, 0.53 ms |
| All keys, CPU time | 8.5 s | 1.5 s |

After the hour, when most values are edits, the lazy tablet took 76 and 314 µs for a `Get`, 0.42 and 3.4 ms for a cold one, 2.1 and 4.9 ms for 100 keys, and 10.5 s for all.

Lazy values save 9 s for the hour and cost 6 to 7 s for each full scan, or 30 µs for each `Get`. So the eager installation wins only on a tablet that reads all of its keys more than once or twice between two absences. The lazy one stays.

**Misses.** The hour writes 2.3 times its bytes, and the empty tablet 1.4 times. Of the hour's 30 MB, 9 are the checkpoint of earlier blocks, 14 the entries and 8 the names.
A changed key needs the new version, the removal of the old one, a dot and a name, whose hashes alone are about 30 B, while its edit takes 50 B. Only the third option avoids that.
A scan takes 17 µs per key on that machine, which would be 33 s for 2 million. A profile gives 90% of it to the decoder, and the scan uses one core.

The whole catch-up of that hour, by `bench orders --away 1h --mbit 20` at a load of about 90, brought 24.8 MB and wrote 54 MB, with a peak RSS of 90 to 93 MiB.
With half a core it took 13.2, 13.7 and 13.9 s, and 4.5 to 5.4 s of the tablet's CPU time. With two cores five runs took 11.9 to 12.3 s and 4.4 to 5.7 s, which is four times the target. The installation is a quarter of that, and the rest has no profile yet.
One further run, under `perf`, took 31.5 s, 46 MB and two snapshots. It did not recur, and its cause is unknown.

## What each change gained

| Change | Gain |
|---|---|
| No copy of the delayed values before an installation, also of key ranges | The whole copy. When a bug started it on the tablet of the hour, it wrote 430 MB with its compactions. A base that is superseded before its turn is never copied. |
| The reference is in the entry, and not in a row of its own among the values | One row less per key, and one lookup less per `Get`. Not measured alone. |
| No removal of values in an installation of layers | One row less per key, and no run that overlaps all values and makes their compaction due. Not measured alone. |
| Snappy for the entries and names of an installation, and one group of short names per key in place of one per layer | 51 to 30 MB written, for 0.05 s |

## The base of an edit

A base is dead as a version, so everything that frees dead values would remove it. An earlier attempt to skip the copy failed on one of these.

| Who removes it | Rule |
|---|---|
| The copier leaves out the values that are not live. | It counts the base of a live edit as live. |
| The copier removes what a block supersedes, without a read. A concurrent write often supersedes the same base. The version may also have been added by a later installation. | While there are layer files, or before the last hole, it first reads the key's entries. |
| A local write supersedes the base during the installation. | The copier removes nothing while an installation of layers is open. |
| An open scan still shows an edit that has since been superseded. | The same, for the runs below that scan's end |
| An installation removes a value that an open scan shows. | The scan gets an iterator from before the switch. |

Copying the bases at the installation would have avoided these rules, and would have cost what the eager installation does.
Instead every doubt keeps the value, and one sweep removes the values that nothing needs. It also covers what an installation supersedes while it is still in the log, and a crash between a fetched value and the switch.

## Compaction

A mostly dead file could be rewritten as a smaller layer, at 130 B per value. That needs new references, and so a rewrite of entries that races with checkpoints, which delete them.
Moving the live values into the index changes no entry: a reference whose file is gone just means "in the index". A file goes once that frees half of its size, by a sample of its values.
Erasure and the repair of a damaged file are the same pass. A collection that dropped nothing took 1.5 s for 512,000 keys.

The price is that one bad page moves its whole file into the index. Repairing the file in place would be cheaper, but a relay keeps a layer only for a while, so the repair by keys is needed anyway.

## Wrong guesses

- A file went once under a third of it was live, on the guess that a value is three times as large in the index. A whole record grows five times, and an edit fourteen, so that rule used more space than it freed.
- A hole counted as blocks that the value cache lacks. The first restart after an installation then copied all delayed values after all, 430 MB.
- The copier looked for bases only while the store had files. A scan can outlast the last file; seed 137 of the model test found that.
- A dead value in the index looked harmless. The reader of a retired index took it for a version that had lost its entry, and carried it. That reader now respects floors and purges, and an installation stores the full name of what a short name removes.
- Each installation started a collection again, so frequent catch-ups never let one end. Now only its move starts again, and skips what is done.
- The reader of a retired index expected a base to precede its edit. A conflict can be an edit of a greater version.
