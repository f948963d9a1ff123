# Fewer bytes in a state transfer

## Problem

A chunk of keys was zstd over 256 KiB of values. On Orders that is 343 B per key, so an empty tablet with 500,000 keys took 171 MB. An hour away took 75 MB,
which is 121 s at 5 Mbit/s against a promise of 60 s. The goals were 200 B per key and 28 MB, with no other value and no fast link getting worse.

Chunks are saved at the receiver, resumed from other senders, and shared between tablets at the relay. State has no block hashes that would expose a wrong value.

All times are from a shared 32-core machine with a load of 30 to 115, and CPU times vary twofold with it. Byte counts of the coders are deterministic.

## Options for whole values

Values only, 8,800 orders in key order. Keys, versions, authors and dots add about 20 B.

| Coder | Values per chunk | B/value | Encode, µs | Decode, µs |
|---|---|---|---|---|
| zstd, as before | 220 | 315 to 320 | 19 | |
| The context-mixing model of live packs, untrained | 220; 880 | 212; 204 | 430 | not timed; it does the same work |
| The same, trained on 220 orders (40 kB to send) | 220; 880 | 145; 142 | 400 | |
| The same, trained on 1,800 (280 kB) | 220; 880 | 142; 141 | 330 to 420 | |
| Columns | 220 | 179 | 58 | 34 |
| **Columns** | **880** | **161** | **50** | **30** |
| Columns | 1,760 | 155 | 56 | 32 |

The first plan was to reuse the model, since it existed and gives the fewest bytes. It takes longer for a value than a 20 Mbit/s link takes for the plain one (140 µs),
and a relay would need over ten minutes of CPU time for 2 million keys. Its dictionary would also have to reach the receiver before the chunks, and survive cuts and restarts.

Columns make about ten binary decisions per token and none per byte; only texts that are new in their field go through zstd. They need no dictionary, so a chunk
stays self-contained, and saving, resuming and sharing did not change. Four times the values per chunk gain 18 B, and the chunk is still half as large on the wire.
Eight times gain 6 B more and double the receiver's memory, which holds one chunk for each of up to 12 layers.

A coder's fault must not cost a wrong value, and a checksum at the receiver would only turn it into a download that fails for ever. So the sender decodes each compact chunk,
and sends the plain one on any difference. With the plain encoding that it compares sizes to, that doubles its time: 8.6 s of relay CPU for about 90,000 keys, against 3.8 s. Tablets share that work.

Random bits first went through the range coder one by one. They now have a stream of their own; the load hid the gain in the timing.

## Edits

| An hour away, 241,000 keys | MB |
|---|---|
| Plain | 74.9 |
| Columns alone (estimated from 184 B per key) | 44 |
| Columns and edits | 26.9 |

The relay's index has no superseded values, so the bases come from its log.

| Way to find a base | Result |
|---|---|
| Follow each key's `supersedes` back | Not built: over four random pack reads per key, estimated at minutes |
| The version that the first missed write supersedes | Not built: 1% of writes are concurrent, and supersede a version that the tablet has already dropped |
| **The last write of the key below the tablet's position** | It is always live there. One pass over the keys of the backlog, and one backward pass, take 5 s and find 138,000 bases. |

The passes run in 33 steps, with a small chunk of whole values after each, so the connection never falls silent. A sample of the backlog comes first, and ends the search
unless repeated keys mostly keep their values. The bases go to the cache's file. A key that changed within 0.2% of the backlog around the position gets no base,
so tablets that left together share the chunks.

Each edit carries a 64-bit checksum of its result, 1.1 MB per hour. One digest per chunk would be smaller, but then one missing base would void 880 values, and a tablet
that has written offline always misses some. With a checksum per value it drops that content, and the existing check for stale keys requests the key whole.
The receiver saves the resolved chunk in the plain form, so nothing on its disk depends on a base.

`TestModelWithEdits` passed 600 seeds. It fails within its default 24 if the checksum is ignored, or if the key is not requested again.

## Choosing the encoding

A connection starts with plain chunks for one second, which measures the link. Below 50 Mbit/s it then uses compact ones while they deliver at least 95% of the versions per second.
Starting with compact ones would save 0.3 MB at 5 Mbit/s, and slow every fast link's first seconds.

The first version gave every JSON value the larger chunk. JSON around a base64 attachment does not shrink, so a cut would have lost four times the bytes. A value now counts only with a comma per 128 bytes.

At a load of 115 the CPU was the limit even at 20 Mbit/s. The choice then alternated, and an hour away took 58 MB and 41 s. At a load of 30 it took 28 MB and 12 s, against 31 s plain.

## Always compact, and resumed after a cut

The choice described above is gone. It sent plain chunks in each connection's first second, so an empty tablet with three cuts paid 26% more bytes.
The figures below are single runs at a load of 80 to 130, so only the bytes are reliable. The benchmark is `orders --writes 700000 --away empty`.

| Build | 20 Mbit/s: MB, s, relay CPU s | 100 Mbit/s: MB, s |
|---|---|---|
| With the choice | 83.1, 54, 54 | 146.0, 15 |
| Always compact, without the sender's decoding and plain form | 72.5, 49, 42 | 72.4, 33 |
| Chunks also decoded in parallel; the coder had meanwhile given up 4% for speed | 75.4, 46, 44 | 75.2, 23 |
| The same, cut every 3 s | 76.9, 70, 43 | |
| The same, with the other relay after each cut | 76.2, 93, 49 | |

At a load of about 15, the last build took 32 s at 20 Mbit/s, where the link needs 30, and 13.5 s at 100 Mbit/s, where it needs 6.
A fast link pays for this: it carries half the bytes, and the tablet's decoder is its limit.

**Cuts.** Small first chunks compress badly and cannot be shared. A large block could already resume at a byte offset, and the chunks of one view are repeatable,
so a resumed view now sends full chunks that resume in the same way. A new view still starts with small ones, or a tablet that met another view on each
connection of 50 kB would never finish a chunk. In `TestCutsAddNoBytesToASnapshot`, connections of 50 kB cost 1.01 times the bytes of one, and 1.27 times before.
Full chunks exposed an older fault: a refused chunk counted as claimed space, and could make a small disk look too full to request the state that would fit.

**Verification.** The earlier guess was that a checksum at the receiver would make a coder's fault permanent. It does not if the receiver then asks for plain chunks,
and it also covers the receiver's decoder. The plain size is estimated from a sixteenth of the values, and computed only if the two forms are close.

**Larger chunks** were not adopted. With 4, 6, 8 and 11 times the plain values, a key takes 186, 182, 179 and 176 B. None reaches 170, and the tablet holds up to 12 decoded chunks.

## Sharing by chunk

A series of chunks served backlogs within a factor of 1.5, at up to 30% more bytes. But a range of keys that two tablets both lack entirely is the same for both,
whenever they left. So each chunk now records the last log position that it omits, and 32 samples of what it has, and any request may take it.
New chunks start from a fixed boundary of the log, at most 1/32 of the backlog before the tablet's position.

The test had 67 requests, six at a time, to a view of a million writes, whose whole state takes 27 MB. They had missed 75,000 to 900,000 writes, or everything.

| Design | Relay CPU, s | Sent, MB | Bytes over the same request alone |
|---|---|---|---|
| Series | 142 | 781 | 1.00 to 1.60 |
| **By chunk** | **110** | **757 to 788** | **1.01 to 1.59** |
| By chunk, with a base index for every absence | 331 | 704 | Not measured; the cache took 1.2 GB instead of 0.24 |

A depot of this view has about three chunks, so most chunks straddle old and new keys. A larger state should share more, which was not measured.
The excess is mostly the edits that a request lacks once four base indexes exist. Edits cannot be shared between absences: a base is live for minutes, and a chunk has hundreds.
An index for each absence saves a tenth of the bytes for three times the CPU time, so the limit stays. Chunks are not yet kept from one view to the next.

## Downloads that the second release saved

The column coder has since changed its fields, its prediction of texts and its frame layout, so saved compact chunks no longer decoded.
Discarding such a download loses no write, but breaks the promise that stored data opens whole, and repeats hours of transfer on a slow link.
Switches in the current coder would have touched most of its functions. `internal/delta/legacy.go` is instead a decoder of the old texts and edits, in 270 lines,
which shares the coding of numbers and decisions. A fixture that caf0db8 wrote fails if a change to that shared part breaks it.

## Not reached

An empty tablet is 2.3 times as fast as NATS on Orders, and the goal was 4. Both fill the link, and NATS also sends only each key's last value, so 4 times means about 110 B per key.
The trained model would reach about 162 with the metadata.

The first scan after a catch-up by blocks is unchanged. Copying values during the catch-up would hide it on a slow link, but needs 12 MiB while the tablet is at 87 of its 96.
