# One coder for edits

## Problem

The project had two coders. Live packs and catch-ups used context mixing, at about 30 B and 60 to 100 µs per write at each end. Snapshots used columns, which were
several times faster. Profiles of Orders at full size showed the first at 78 to 98 µs of a tablet's 320 to 465 µs per write, against a limit of 31 µs for all its work.
A prototype that restarted the columns in each live pack took 71 B per write with TLS, against a target of 50.

All times below are from a machine whose 32 cores had a load of 55 to 85, so they vary twofold between runs. Byte counts are repeatable.

## Shared context for live packs

A live pack has 12 to 75 writes and is encoded once for all tablets, so its model must be one that each of them has.

| Option | Result |
|---|---|
| No shared context | 55 B per write in packs of 75, and 102 B in packs of 12. |
| One model that continues through all live packs | A prototype took 36 and 40 B. A tablet that reconnects, or whose pack lacks its own writes, would need the start of the chain, 0.3 MB on average. Not built. |
| The previous segment as the model | A live tablet has received those writes in other packs, and would need them again in each segment's time, 16 s. Not built. |
| **A frozen dictionary** | Chosen. It is the model after about 3,200 writes, and its wire form is those writes: 100 kB. A tablet keeps two across connections. Each pack starts from a copy, of 1.1 MB of tables. |

A dictionary does not help zstd with a pack's new texts unless zstd gets a dictionary of its own, and it still needs entropy tables in each frame. So a new text is coded as **words**:
the index of a word that has occurred, predicted by the two words that last followed its predecessor. Digits and hexadecimal runs are numbers. Only new words reach zstd.
With the dictionary, and values alone in packs of 25, words took Orders from 31.2 to 22.6 B and inventories from 36.6 to 34.1 B.

## Columns against context mixing

`go test ./internal/pack -run - -bench Compact`: links and payload of 16,200 writes, without the stream header. Context mixing is in the parent of the commit
"delta: code compact packs with columns, and delete context mixing". Its dictionaries had 600 KiB of edits, and took 52 to 110 kB; those of columns have 1 MiB, and take 90 to 183 kB.

| Workload | Mixing, B/write in packs of 75, 12 | Its encoding, µs | Columns, B/write | Their encoding, µs | Their decoding, µs | Segments of about 3,000 writes, B/write |
|---|---|---|---|---|---|---|
| Orders | 29.2, 29.8 | 75, 59 | 30.7, 33.7 | 12, 20 | 9, 17 | 32.8 |
| Indented orders | 30.4, 30.9 | 75, 62 | 32.5, 35.3 | 15, 21 | 13, 18 | 34.7 |
| Inventories | 49.8, 50.6 | 86, 101 | 49.8, 53.1 | 24, 37 | 19, 27 | 51.5 |
| Rewrites | 34.2, 35.8 | 110, 115 | 33.4, 34.5 | 13, 18 | 12, 16 | 35.1 |

Context mixing is deleted: on Orders it saves 5% to 12% of the bytes for three to six times the CPU time, and it was a second coder to maintain.

The real binary, live for 60 s after five minutes' absence at 5 Mbit/s, one run each, took 40.9 B per write with TLS with context mixing, and 42.9 B with columns.
The tablet's CPU time fell from 533 to 447 µs per write, together with the cache of values and before the copier was delayed.

A **segment** has no dictionary. Its packs share one model, and each has its own payload, so a cut loses one pack. One payload for the whole segment took 31.4 B instead of 32.8 in packs of 75,
but a cut would lose half of it on average, and a connection could not use it in its first 100 kB.

## Data that the coder was not tuned to

Whole values, in bytes per value. A live pack has 12 values, and the dictionary is the first half of the data. A chunk has all of it.
The first three are from the test data of Go's `encoding/json`.

| Data | Values, mean size | Live: zstd | Mixing | Columns | Chunk: zstd | No words | All words | Prose only |
|---|---|---|---|---|---|---|---|---|
| Tweets, mostly Japanese | 100, 4,664 | 558 | 258 | 347 | 409 | 356 | 363 | 357 |
| A catalogue of performances | 243, 1,861 | 87 | 32 | 38 | 30 | 32 | 33 | 32 |
| Synthetic health records | 926, 1,232 | 188 | 58 | 64 | 65 | 61 | 69 | 61 |
| Debian's package status | 735, 933 | 286 | 163 | 189 | 208 | 177 | 184 | 185 |
| This project's commit messages | 883, 281 | 122 | 62 | 68 | 98 | 82 | 70 | 70 |
| Random base64 | 600, 808 | 614 | 611 | 606 | 610 | 602 | 602 | 602 |
| Orders, for comparison | 900 | | | | | 182 | 169 | 175 |

Live, columns take 10% to 34% more than context mixing on the real data, in under a third of its time. Text without spaces is their worst case.

**Wrong guess:** that words, which gain 7% on a chunk of Orders, would gain on any chunk. zstd does better on long columns of URLs and identifiers, and words took up to three times as long.
A snapshot chunk therefore codes only prose by words. That is the encoder's choice, `hasLargeColumns`, and not part of the format. A value of Orders then took 41 to 49 µs to decode, against 27 to 39 µs without words.

Halving the table of successors changed neither the bytes nor the time measurably.

## A missing base

A tablet lacks a base if it has superseded that version itself and dropped its value, as after an edit of the same order offline. The fetch then started over,
with whole values for up to 65,536 blocks, and all packs in flight were dropped.

| Option | Result |
|---|---|
| Restart the fetch with a list of the missing bases | It still drops a window of packs per miss, and a stored segment cannot be sent as it is. Not built. |
| Store the block without its value, and go on | Its hash depends on the value, and so do those of all later blocks. Impossible. |
| Ask by hash or by dot | The tablet cannot compute the hash, and a relay has no index of dots. |
| **Ask by the pack's number in the stream, and postpone the later packs** | Chosen. The relay remembers the log positions of the packs in flight. |

One request covers all bases that a pack lacks. The reply is a control message, since the send window is full of postponed fragments. Those stay undecoded: a window of 4 MiB would take about 80 MB decoded.
A wrong base fails the pack's digest without saying which it was, so the tablet then asks for all edited values of that pack.

The reply arrives behind the data in flight, which a short connection may never deliver, and a stored segment could be wrong. So after a connection that ends with an unresolved pack,
the tablet takes whole values for that many blocks. This is all that remains of the backoff.

## Left undone

- A catch-up with a missing base in each pack takes a round trip per pack, about 2,500 writes a second at 100 ms by estimate.
- After a miss, one goroutine decodes and stores until it has caught up with the link.
- A block's author and its dot are coded separately, although one nearly determines the other.
