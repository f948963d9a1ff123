# Declared indexes and live queries

## The problem

"My jobs today" needed hand-kept index keys, which could never be deleted, and a live list got 8,291 callbacks for one relevant change. A scan takes 1.2 s per 53,000 documents.
The target was 20 results among 170,000 documents in 5 ms, with the result of a filtered scan of one state.

## Options

Only the chosen ones were built. The others were rejected by reasoning, and have no numbers.

| Question | Rejected | Chosen |
|---|---|---|
| Where is the index updated? | In the merge. A merge reads nothing, and a document's members depend on all its live versions. | Behind the store, as derived data. A query checks each candidate in its own view. |
| What tells it the changes? | `Watch`, as first designed. It reads each value, and its cursor expires at some purges, each of which would be a whole rebuild. | The keys in the log. For all that the log lacks, one sweep compares a digest of each key's versions with its row. The first build, a snapshot, a prune, a restore and a rebuild are then one code path. |
| How does a long query stay on one state? | A snapshot of the index. A paused consumer would pin its files against closing and erasure. | Pages of 32 KiB, each corrected by the keys that have changed between the index and the view, in either direction. |
| What stores it? | A plain Pebble database, whose flushes retry and stall writes on a full disk. | The store's package `index`, and up to 1 MiB of rows in memory. A failure removes the index. |
| What happens without a usable index? | A wait for the build. | A scan that keeps the least 1 MiB of candidates. A large result needs several passes. |
| How are old members erased? | A compaction. A member is part of a key, so it can survive in a tombstone or in the catalog's table bounds. | A copy of the current rows into a new directory. |
| How is a page continued? | By the last key, whose document may have moved since. | By its members and its key. |

A live query keeps each key of its result with a digest, since only that tells "has left" from "was never in it". With a limit, a relevant change repeats the query.

An absent member is null, since a patch cannot store a null. A bound selects only its own type, or `to=5` would list every document without the member.

A reverse scan is two seeks per key on the same scanner: one for the previous key, and one for its versions. It has no state besides its end key, so a suspension needs no code.

## Measurements

`go test -run XXX -bench 'Index$' -benchtime 1x .` has a relay and a tablet in one process, with 170,000 documents of 450 B and uneven writes. These are three alternating runs on 3 cores of a machine with a load of 140 to 300.

| CPU time of the process | Without an index | With one |
|---|---|---|
| Per document of a join | 6.6, 6.8, 6.7 µs | 16.8, 14.5, 22.6 µs |
| Per write of a catch-up of 75,000 | 32, 38, 43 µs | 58, 87, 76 µs |
| Per live write, at under 250 a second | 1,129, 1,245, 1,397 µs | 1,267, 1,293, 1,637 µs |

A query of 20 results took 1.8, 1.5 and 1.5 ms at the median, and 7.5, 6.9 and 8.9 ms at p99. Four earlier runs had medians of 0.9 to 2.1 ms, and a p99 of 2.5 to 8.0 ms.
In a profile, 78% of a query was the reading of its 20 documents from the store, and 13% the index.

## Wrong guesses

- The first benchmark showed live writes as cheaper with an index. Without one, the catch-up ended sooner, and the store's background work fell into the next phase. Each phase now lasts until the process is idle.
- Scans without an index first shared the memory budget of live results. Eight of them, as at an app's first start, would have ended its live queries.
