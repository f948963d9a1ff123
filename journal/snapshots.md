# Snapshots as a difference from a pinned view

## Problem

History grows by millions of blocks a day, and the state does not. A tablet should pay for the state that changed, resume
from any relay, keep writing meanwhile, and switch atomically.

## Options

Only the last was built. The numbers beside the others are arithmetic, at 150 B per write, 2 million keys and 250 writes/s.

| Option | Outcome |
|---|---|
| Relays build content-addressed chunk files, share them and keep them for days | The blocks after a snapshot must stay under a fifth of its 300 MB, so it is stale after 27 minutes. Sharing one that often is five times the live traffic between relays. Writes touch every chunk, so comparing chunk hashes saves a returning tablet nothing. |
| Any relay rebuilds the same chunks by undoing its later blocks | A random log read per undone version, and a set of them that grows for as long as the download lasts. |
| Copy key ranges at different times, then replay the blocks since the first | Correct, since merges are blind. But the state has gaps until the replay ends, so it needs a second, hidden store that syncs. |
| Pin a view, and stream the keys that changed since the tablet's base | Chosen. |

A pin is an index iterator and two memtables, so a relay builds and stores nothing and the snapshot is always fresh. "Changed
since" is one test per key: has it a live version whose log position is outside the base's ancestors? The same test resumes a
download on another view: finished ranges are asked for again, with the old view as their base.

The price: at first a relay compressed the state once per tablet (see below), and a chunk is verified by its own
SHA-256 and its key interval, not against a manifest that all relays share.

## The switch

The first plan built a new store beside the old one, replayed the local blocks into it, and renamed a directory. No replay is
needed. The join of two states adds the versions that the tablet has never seen, and removes those that the snapshot's history
has seen and superseded. Both commute with local writes, so the sorted runs are prepared while the tablet goes on, and the switch
is one ingestion.

## Choosing

Counting the changed keys scans the index, on every reconnect. A snapshot carries exactly the live part of the backlog, so the
relay samples 192 operations of the backlog and looks up whether each is still live.

## Pruned parents

A pruned replica cannot recognise an old block, and a second blind merge would bring a superseded version back.

| Option | Outcome |
|---|---|
| Keep the hash index for ever | About 20 B per block: 430 MB a day at peak. |
| Take an unknown parent for pruned unless the sender named it as a gap | Any unnamed gap silently breaks gap-free visibility. |
| The sender states which parents are ancestors of the receiver's horizon | Chosen: a fact about the DAG, which cannot go stale. |
| Accept blocks only from a peer that has the horizon | Too strict alone: two tablets at a site prune at different points, and one direction would stop. |

So the receiver has its own rule too. A block with a parent at or above the horizon cannot be behind it, and is accepted from anyone.
This also lets a tablet prune without stopping its fetches.

## Wrong guess

A relay reused a pinned view whenever its heads equalled the tablet's base, to resume. A tablet that returned after an earlier
snapshot has exactly those heads as its base, got the view that it already had, and fell back to 1.9 MB of blocks where the test allows 0.19 MB.
Only a download in progress now asks for the same view.

## At full size

2 million keys and 20 million overwrites, an empty tablet on 2 cores, loopback. The builds ran in alternation on a machine
with a load average near 90. The same state alone, as blocks, took 13 to 25 s in those runs.

| Build | Seconds | Tablet CPU, s |
|---|---|---|
| Download, then install | 34.9, 38.3, 29.2 | 19 to 21 |
| Install each chunk as it arrives | 24.7, 24.7, 29.6 | 14 to 15 |
| The same, and the relay compresses three chunks ahead | 10.6, 12.6, 14.5 | 10 to 13 |

The installation was a second pass of 8 to 14 s, which a slow link would not hide. It is now an object that takes keys, so the
session feeds it, with no goroutine and no second decoding. That needs the answers about local blocks first, and holds only
while the target stays the same; after a restart or a change of view the second pass remains. On the relay, zstd was 55% of the
profile and the scan 25%. Only the compression moved to goroutines, since it does no I/O and so keeps the simulation repeatable.

## Snapshots of few keys

An hour's changes, 9% of the keys and 15 MB, took 130 s from a relay whose compactions were deferred: longer than the whole state.
The scan stepped 8 values and then sought, and a seek visits every run. `BenchmarkProduceChanges`, in milliseconds, three runs each:

| Steps before a seek | 10% changed, many runs | 10%, few runs | 1%, few runs |
|---|---|---|---|
| 8 | 800 to 1,301 | 429 to 543 | 55 to 111 |
| 64 (chosen) | 290 to 404 | 361 to 381 | 58 to 77 |
| 512 | 349 to 467 | 395 to 489 | 82 to 88 |

With that and a compacted relay the case took 9.8 s alone, and 37.9 s beside four other tablets on a busy machine. The two changes
were not separated at full size. Nearly every table block holds a changed key, so all values are
decompressed, and Pebble without cgo creates a zstd decoder for each block. With Snappy tables, which the index now has, it took 6.3 s alone.
Reading the backlog's live values from the log, and sorting them, is the untried alternative.

A pin now holds the value tables too. Otherwise a resumed download decompresses a pack for each version superseded since. This gain was not measured.

## Tablets that return together

67 tablets that had missed 30 to 60 minutes took 274 s from a relay on 2 cores. Each link needs 6 s. The relay scanned and
compressed nearly the same keys 67 times, since no two tablets stop at the same block.

| Option | Outcome |
|---|---|
| Cache chunks by exact base | Not built: it helps only empty tablets, and a benchmark that clones one tablet. |
| Send the chunks of an earlier base as they are | Wrong: a version that the tablet has superseded offline would come back. |
| The same, and the tablet lists what its own blocks superseded | Not built: an offline import makes that list as large as the state. |
| Compress each chunk in bands by age, so that one scan serves all bases | Not built: small sections compress worse, and the first tablet pays for all bands. |
| Cache the chunks of a log prefix, and append a bitmap of the versions that this tablet has | Chosen. After decoding, the tablet has the same changes as without the cache. |

| Build | Slowest tablet, s | Relay CPU, s | Tablets' CPU on 3 cores, s |
|---|---|---|---|
| A scan per tablet | 274 | 326 | 385 |
| Shared chunks | 73 | 38 | 216 |

That is one run each, with 250 live writes a second, whose cost is in both CPU columns. The 73 s are the tablets' own CPU time
on three cores. The cache file had 41 MB, for 1 GB sent. The same change lets a view serve new downloads for 32,768 blocks
instead of 8,192. That cannot matter here, where all tablets start at once, and was not measured.

The cache is a file: a full snapshot is 165 MB, which the collector would double. It is a sparse set of key intervals, and
the request that reaches a gap fills it, so resumed downloads share it too. Block counts choose the prefix, and can be far off, since
one block may be an import. So a request counts the bytes that it did not need, and leaves at 30%. The simulator's
snapshots are mostly smaller than a shared chunk; 100 seeds were run once with chunks of 256 B.

## Decompressing values ahead of the scan

On a quieter machine the empty tablet took 1.35 to 1.75 times as long as the state alone. The scan was
one goroutine, and half of it was zstd in the index.

| Build | Empty tablet, s | Relay CPU, s |
|---|---|---|
| zstd tables | 9.0 | 20 |
| A second iterator warms Pebble's cache, and chunk buffers are pooled | 8.1 | 24: the scan decompressed most blocks again |
| That iterator hands over the values (0b1caaf) | 6.0 | 16 |
| Snappy tables, without any of this or the cache | 7.3, 6.8, 6.2 | 15 to 18 |
| Snappy tables, cache and pooled buffers (chosen) | 6.8, 6.0, 6.3 | 14 to 16 |
| The same, with the values handed over | 6.9, 6.3, 6.1 | 15 to 16 |

The first three rows are single runs; the last three ran in alternation. The index went back to Snappy for other reasons, and the
prefetching was removed.

Writing it exposed a wrong result. Pebble stores the later versions of a key in separate blocks, and `Iterator.Value` returns
nil when that read fails. Gets, scans and snapshots took this for an empty value.

## The threshold

Five minutes away are 75,000 writes to 27,000 keys, so blocks take three times the bytes of a snapshot. Three runs each, one for blocks at 5 Mbit/s:

| Threshold | Method | MB | 20 Mbit/s, s | 5 Mbit/s, s |
|---|---|---|---|---|
| 16 MiB (chosen) | blocks | 6.4 | 2.9, 2.9, 2.9 | 10.7 |
| 4 MiB | snapshot | 2.2 | 3.3, 3.8, 3.5 | 5.4, 5.6, 5.4 |

The snapshot wins 5 s on the slow link and loses on the fast one, since both sides scan 2 million keys. It also voids the watch cursors, so an app
reads everything again, and it drops the history that the tablet could give to a peer. That is too much after every short outage.

## A relay that is cut off

A download could resume unconfirmed on a relay that reached no other, so that the loss of one relay in two would not discard it.
But the new view has blocks that only this relay holds. A test then removed that relay, and the tablet's writes never reached
the other one. The exception is gone, and such a tablet now fetches blocks.

## A fleet's only relay

It used to serve snapshots unconfirmed. `TestTabletRefillsTheOnlyRelay` empties its disk afterwards. The tablet could not upload the history
that it had skipped, so the relay never caught up and none of the tablet's acknowledged writes reached it.

| Option | Outcome |
|---|---|
| A tablet serves its state to the empty relay | Not built. That relay has a horizon too. It cannot verify other tablets' horizons or recognise an old parent, so offline writes would stay staged. |
| Keep the default, and require backups | A backup older than any tablet's snapshot does not help. |
| No snapshot without a second relay, as for pruning | Chosen. Every tablet then holds the whole history. |

Such a fleet pays for every overwrite: 22 million blocks for an empty tablet in the benchmark, where the state has 2 million keys.
`--unconfirmed-snapshots` restores the old behaviour, for a relay whose disk is replicated or whose data is disposable.

## Unusable blocks between pruned tablets

A sender that has pruned further cannot verify the receiver's horizon, so the receiver drops each block without a retained parent.
It then truthfully answered that it lacked them, and got them again. Comparing block counts catches only the receiver whose log is
shorter than the sender's horizon. In three simulated minutes, 12,288 such blocks were sent 19 times.

| Option | Outcome |
|---|---|
| The sender asks whether the receiver has its horizon's heads | Not built: a head behind the receiver's own horizon looks absent, which would stop tablets that can sync. |
| Stop fetching from that sender | Not built: one late block would also hold back the concurrent ones. |
| Remember the dropped blocks per sender, and answer that they are stored | Chosen: each is sent once, with no new message. |

The record ends when an absent parent arrives. It holds 4,096 blocks, and past that the second option applies, since the sender's whole log may be unusable.

## Faults in the first client

These came from reading the code, and each has a test in `snapshotclient_test.go`.

- After a cut the tablet moved to its standby relay at once. Each move is a new view and a new key range, so short connections
  made thousands of ranges. It now waits 5 s for the same relay.
- Eight refusals, never reset, sent it to blocks for a minute, which makes the download obsolete. It now waits 15 s, counted from the last chunk.
- A catch-up that began during that minute never asked again, and replayed the whole history. It is now stopped once.
- A download whose target no relay has stayed for ever, and prevented pruning.

The longer wait had a cost that the session fuzzer showed: a tablet with no chunks yet waited for a relay that had gone. Such a download is now dropped.

## The checker

A snapshot raises `merged_blocks` without merges, so the rule against repeated work would have excused as many repeats. Nodes now count
`blocks_skipped`. `snapshot_bytes` counts only saved bytes, so that "never starts over" is a plain comparison, also across kills.
