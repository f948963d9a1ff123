# The CPU time of a returning tablet

## The problem

[The whole fleet](where-the-time-goes.md#with-layers-ce247c76) did not finish for lack of the tablets' CPU time. Five minutes away cost 15 s of it there, and 5 s alone. Blocks cost twice as much after layers, and a start was followed by 11 s that nobody had profiled.

The profiles are single runs of `perf` under `bench orders`, on 4 cores of a machine with a load of 15 to 250. Its speed varied by a third between runs, and `perf` inflates each wake-up.
*Small* is `--writes 1400000`, with 512,000 keys, and *full* is the default, with 2 million. "Before" is aa938e12, built without cgo like a release.

## What each change gained

| Cause | Change | Gain by itself |
|---|---|---|
| Compactions and the value copier waited only above 2 MB/s of merges. A slow tablet does not reach that, and falls further below it once they start. Pruning, collections and the scans for names and digests did not wait at all. | They wait while the peers announce over 500 blocks. | Five minutes by blocks with 0.12 cores, small, one run each: 141 to 68 s, and 17.3 to 8.6 s of CPU time. That build also had the next two rows, which a profile puts at 0.1 s of it, the copier's buffer, and some changes outside the store. |
| A point read decoded a page bit by bit, into entries of over 200 B with a lookup of each one's writer and author. | A table decodes a codeword, entries have no pointers, and only the version that is read needs the lookups. | Small, per live write after an hour's layers: 55 to 23 µs. |
| The reader of bases found the live entry, searched the value cache and the index's values, and then looked up the entry again. | One lookup | 20 µs per live write. With the previous row, a base takes 113 instead of 166 µs. |
| The memory limit rose for chunks, but not for layers, and not for packs while collections were so frequent that under 1 MiB arrived between two. An installation has 37 MB of live heap, so it began with 150 collections in a row. | Layers and a large backlog raise it. | Full, an hour: the collector's workers take 0.16 instead of 0.9 s. The peak RSS stays at 93 MiB, since the limit rose later anyway. |
| The scan for old names made two seeks for each key, to where its iterator already was. | The reader remembers the lower bound of its position. | Full, three runs each: 7.0 to 8.2 s before, and 3.2 to 3.4 s after. |
| An installation read the context entry of each version's writer from the index, unless the replayed memtable had it. | The index caches those entries until its next run. | Small, an hour after a checkpoint: `Installation.Add` takes 0.26 instead of 0.79 s. Nothing with a full memtable. |
| The replay of the value cache's table waited for one cache miss at a time. | It loads 64 sets ahead. | 0.24 to 0.13 s per start, for which the first commit waits. |
| The commit of an installation checkpointed the replayed memtable, and the first reads decoded each header again. | The checkpoint precedes the merge, which waits for the link anyway, and the files keep their headers. | About 0.15 s less after the last byte. |
| The copier allocated each pack's values, and a pattern of token names took 1.4 MB of the heap. | A reused buffer, and a lazy pattern | Not measured alone; the pattern took 10 ms of each start. |

## Results

`bench orders --mbit 20 --cut-every 3s`, full, three alternating runs at a load of about 180. "After" is 111f288a, which also has other changes to the offer and the download of layers. These runs compared the final heads, but not the records.

| | Before | After |
|---|---|---|
| An hour with half a core, s | 17.8, 17.0, 18.3 | 16.2, 15.6, 15.3 |
| Its CPU time, s | 8.8, 7.8, 9.2 | 5.4, 5.2, 5.2 |
| Five minutes with 0.4 cores, s | 15.3, 15.6, 16.4 | 5.3, 5.0, 5.6 |
| Its CPU time, s | 6.1, 6.2, 6.3 | 2.2, 2.1, 2.3 |
| Peak RSS, MiB | 92 to 97 | 91 to 93 |

## How long maintenance waits

| Option | Why not |
|---|---|
| A lower rate for the meter of merges | Live writes reach 0.3 MB/s, and layers merge no bytes at all. |
| Wait for as long as the tablet is behind | A device that is too slow for the fleet, or a peer that announces blocks and sends none, would end pruning for good. |
| **A leaky bucket of two minutes, which drains only while the tablet is current** | |

A restart empties the bucket, and an app may run only to catch up. So each limit also ends the wait by itself: a low disk, 32 overlapping runs, too many layer files or models, damage, and a log that exceeds its budget by an eighth. An erasure does not wait.
The first 5 s after a start or a cut count as a catch-up, unless a peer has announced its heads. Relays and histories under 131,072 blocks never wait.

The work is only postponed. On machines that tablets share, it then delays the neighbours.

## What still stands in the way

- **The hour misses its 14 s on cut links.** Its bytes take 10.2 s, and the merge keeps pace with them. The blocks after the last cut then take 1.3 s of CPU time, which is 2.6 s with half a core.
  Over half of that reads their bases: 29% of it the lookup of the key, which decompresses a block of 16 KiB, 20% the pages, and most of the rest the value model. Fewer such blocks would gain more than cheaper ones.
- **The merge takes 3 to 3.5 µs per key**, and has no peak: 24% for the two sorted runs, 29% for the scan of the local state, and 16% for the layers' pages. Only [lazy entries](layer-installation.md#options) would remove most of it.
- **The copier's first run after an installation reads the whole state**, for its set of live values. With the run that is 1.4 s of CPU time at full size, just after the tablet is current.
- **Restoring a block still takes about 70 µs**: 14 for the arithmetic decoder, 18 for a cold base, 9 for zstd, 7 for the value cache, and 3 for the hash. None of these was changed.
- **A live write costs 225 µs after five minutes of layers** under `perf`, against about 150 on the small history without them.

## Wrong guesses

- The log's replay and the value cache's load were suspects for the 11 s after a start. They take 0.1 to 0.4 s together. I did not reproduce the 11 s. At full size a digest takes 1.4 s, a collection 1.6 s, a run of the copier 1.4 s, and the scan for names took 7.8 s, so that scan is the likely rest.
- I first looked for the collector's cost in a run on the small history, which had 32 collections, and dismissed it. Only the full size has more live memory than the low limit.
