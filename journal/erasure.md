# Retention by age, erasure, and the disk forecast

## The problem

A relay's disk only grew, by 148 B per write, and nothing said when it would be full. `--retention-bytes` already worked on relays, but no setting
bounded the time for which a deleted value stayed on a disk. Pruning is not enough for that. A value has up to nine copies: the log, the copy files, the value cache,
the stored segments, fills, staged packs, the tables of the index, the chunks of pinned views, and partial downloads.

## Measuring age

| Option | Result |
|---|---|
| The time in each block | Rejected. It is the author's clock, a write from a tablet that was offline would be pruned on arrival, and a hole has no blocks. |
| The modification times of the log files | Rejected. A repack and a restore change them, and the simulator's disk has none. |
| The time of service, which purges use | Rejected. That is right where waiting is the safe side. Here it is late: a tablet that runs 8 hours a day would erase after three ages. |
| Recorded boundaries of wall-clock time and log position | Chosen. There are about nine, in one setting. |

Pruning removes whole files, so a boundary is a checkpoint, which ends the file. The usual `ReadPrefix` rounds down to recorded heads, and would have left the
last blocks of an idle node for ever; the exact prefix that a full disk uses does not. An idle node records no boundary, so it writes nothing.

The interval is an eighth of the age. Each expired boundary costs one compaction of whatever is above the bottom level, which with scattered keys rewrites the state.
For an age of a week that is once in 21 hours. A shorter interval would buy a smaller margin with more of those.

## The other copies

- Pebble keeps a deleted value until a compaction meets both it and its deletion, which on an idle node never happens. The erasure uses the stepwise compaction of
  [disk-space.md](disk-space.md), and skips it if all tables are at the bottom.
- The first version let that compaction wait 1.5 s for the burst of runs to end, as others do. The pruning itself adds runs, so every erasure blocked maintenance for that long.
  In `bench aging`, where boundaries are a second apart, purges then ran a step per 1.6 s, and a new tablet's bytes grew to 1.43 times those of day 7 by day 49.
  The first guess, a purger that stops at the pruned prefix, was wrong. The compaction now starts at once, and the ratio is 1.19 on that day and 1.04 to 1.08 on the others.
- A pinned view holds replaced tables for 15 minutes. Closing only views that are older than the pruned prefix was the first plan, and is wrong: a recent view also holds
  the tables with older dead values. So every view from before the compaction ends.
- The fill of a hole that starts the log does not become obsolete until a later block is pruned, so it is dropped explicitly. The node then requests no more carried blocks for that hole. It did at first, and each new fill started another erasure: 3 kB/s on an idle link in seeds 181119, 186376 and 188800 of f2f3c66.
- A staged pack stays whole while one block waits, also after its other blocks have merged. Restaging would remove those, but it can set blocks aside as unplaced,
  and resets the age of missing ones. Rewriting the one pack changes nothing else.
- An idle snapshot download was first removed after half the age. With an age of 4 s, four simulator seeds lost their chunks 2 to 3 s after the last contact with the sender,
  because the node counted as current with another peer, such as an empty relay. The timeout is now at least ten minutes, which the bound of an erasure already includes.
- Unreplicated writes are not pruned. The index is one copy, which a rebuild discards, and losing an acknowledged write is worse than a late erasure. The status reports the delay.

The test searches every file for a random marker, in zstd frames and in the shadowed entries of tables too. A search that cannot decode a format finds nothing and passes,
so the test first requires the marker in `log/`, `values/`, `edits/` and `index/`.

## Joining from state

A ready relay never takes an optional snapshot, since its hole would make its own tablets take one. A relay that is not ready serves nobody, and one with a retention
would prune the blocks anyway, so that combination now accepts the offer.

## The forecast

The free space of the file system follows other programs and each compaction, so the forecast uses the size of the node's own files. A rate from the first minutes would turn every import
into a warning. Waiting for a day of samples would miss a disk that fills in hours. So the warning divides the growth so far by at least a day, and the number that it shows uses the real time.

A new health code would hide `current`, for which `WaitUntilCurrent` and scripts wait, during two weeks in which the relay is current. So only the severity and the message change.
