# Edits on the wire

## Problem

A work order of 1.2 kB is edited about nine times, a few fields at a time, and each edit travelled as a whole value: 323 B per write, or 290 MB an hour on
each tablet at peak load. The information in a write is under 30 B. A clean link was already 93% full, so only fewer bytes could help.

The workload is `workload.GenerateOrders`, with 1% concurrent edits and some deletes. Its text model was fitted to the compressibility of the Open Repair Alliance's repair notes.
Byte counts are repeatable. All times are from a machine whose 32 vCPUs had a load of 25 to 130, so they are perhaps twice those of an idle one.

## Where the delta lives

| Option | Why not |
|---|---|
| In the hashed block | The patch language would be permanent, and a pruned base would make a value impossible to compute. |
| A field-level CRDT | Values would no longer be bytes. |
| **On the wire only**, as in git's thin packs | Chosen. Hashes, the store and the API are unchanged, the pack's digest catches a wrong base, and the fallback is the stored pack. |

## What each part gains

This section is about the first coder, which [columns have replaced](edit-coder.md).

`go test ./internal/pack -run - -bench Compact`: links and payload in packs of 75, without the stream header.

| Form | B/write | µs/write to code |
|---|---|---|
| Stored pack, zstd | 312 | |
| JSON tokens by field and compact metadata, with the model | 194 | 330 |
| The same with a dictionary | 131 | 270 |
| Edits of the base, and a selector for the superseded version | 52 | 71 |
| The same with a dictionary | 29 | 69 |

The stream header, TLS and control messages add about 12 B live and 7 B in a catch-up. Entropy coding of literals, which zstd's default level skips without
matches, halves hexadecimal text in every pack.

- **Tokens.** A value is split into separators and scalars, and nothing is validated, so any spelling and any bytes round-trip. An edit finds its place by the
  separator's text instead of an offset. It can then be decoded without its base, so bases are read later and in batches, and a wrong one cannot derail the decoder.
- **Context mixing instead of columns and zstd.** Prototypes of columns reached 46 B live before TLS, and need large packs. The model has no cost per pack. It is integer arithmetic.
- **A dictionary is the writes that it was trained on**, coded by the same model: 70 to 130 kB for 2 MiB of tables. A stream gets it after it has sent as much without.
- **Speed of the model.** One lookup for bytes that have repeated 15 times saved a tenth of the time, at no cost in bytes. Spelling frequent bytes as one nibble, and not training on
  confident predictions, together saved a fifth, and 2% of the bytes. Trusting runs of 2 instead of 3 cost 2% of the bytes and saved nothing measurable.

Other shapes, live and in a catch-up at 2 Mbit/s, one run each, before the link was measured first: indented orders with sorted members and integer times fell from 333 to 42 B and from 321 to 39 B.
Inventories, with data as member names and a random revision of 8 bytes, fell from 179 to 63 B and from 161 to 69 B.

## Bases

The index drops a superseded version, so a relay finds the base by its hash prefix, in the copied values or in the log. From the log that costs a whole pack of 256 KiB per value.
A relay that has followed the live stream has the edits in memory. One that has just started computes them in jobs of up to 16,384 blocks, which read each pack once.

A receiver names the base by its key and 16 bits of its hash. With 12 bits, every tablet would take the wrong version of a conflict twice an hour, by estimate.
It reads the bases of all queued packs together, so its batches grow as it falls behind.

The second of two concurrent edits must have no base, since a pruned tablet has dropped it. Live versions show that for a live pack. **Wrong guess:** that a scan of eight times a job's
blocks finds the rest in a catch-up. Conflicts that were already resolved got past it once per 3,000 writes, and 75,000 writes took 20 MB. With no base for a block whose author lacked more than
the scanned blocks, they take 3.0 MB.

A missing base first restarted the fetch, with whole values for a while. It now [costs that value](edit-coder.md#a-missing-base).

## When not to use edits

[Stored segments](stored-segments.md) have since replaced the rules of this section.

They cost a tablet about 200 µs per write and a cold relay 250 µs, so they are slower than a link of about 15 Mbit/s.

| Rule that was tried | Result |
|---|---|
| Always use edits for live packs | Values that are written anew fell from 104 to 68 B, for eight times the tablet's CPU time. A node now measures the gain, and requires a byte per 2.7 µs. |
| Judge by the first hundred writes | A connection's first packs have 4 writes and no dictionary, so Orders was judged not to pay. |
| Take a distant link for 20 Mbit/s, and try whole values later | 35.5 B/write, but 14 s instead of 3 s at 100 Mbit/s, and 15 s instead of 9.3 s at 20. |
| **Start with whole values until the rate stops growing** | Chosen. It costs 0.4 MB, or 5 B/write of a five-minute backlog. |
| No limit per node | Tablets that upload share no packs, so a relay would encode a storm's backlog once for each. `editBudget` limits that. |

## Left undone

- A tablet's CPU time at peak load is about 6% of a core instead of 2%. Reading a base from the index and decoding take about equal shares.
- Dictionaries are kept in memory, so a restart of either end costs about 0.2 MB.
- Parents older than 2,048 blocks still travel as hashes. Naming them by their dots needs an index from dots to hashes.
- Values that are not JSON get no edits.
