# Stored segments

## Problem

[Edits](delta-encoding.md) cut a write of Orders from 312 B to about 35 B, but a relay computed them per catch-up, at 250 µs per write after a restart. Two controllers therefore
switched them off: on links above about 15 Mbit/s, in a connection's first second, and while 16 tablets caught up together. Those are the cases that matter most.
Five minutes away at 20 Mbit/s took 24 MB, where the smallest encoding needs 2.6 MB.

## Design

A relay computes the edits of each block after its merge, and seals every 4,096 log positions into a file. The file has 16 compact packs that share a model, and the raw edits.

| Question | Choice | Alternative |
|---|---|---|
| The unit on the wire | A pack of 256 blocks and about 8 kB, which decodes after the earlier ones of its segment. | One payload of 150 kB per segment would lose 75 kB per cut, and could not cross a connection that carries 50 kB. Not built. |
| A catch-up that starts inside a segment | The rest is encoded from the stored edits, as one group that is cached by its start. | Sending the whole segment repeats blocks. Independent packs take 55 B per write instead of 31 without a dictionary, and remain for the first and last few. |
| Where those edits come from | The file stores them beside the packs. An edited order takes about 120 B of disk in all, and a new one 540 B. | Decoding the packs would save disk, and needs a second decoder. Not built. |
| Durability | No fsync. The checksum also covers the hashes that the log has at those positions. | A checksum of the file alone would accept a segment from before a rebuild. |
| Data that gains nothing | The first 256 blocks of a segment decide, and an empty file records the result. | Measuring every pack costs a relay all edits of such data. |

## Results

`go -C bench run . orders --writes 700000 --prepare 5m --away 5m`, single runs on a machine with a load of 55 to 100. Bytes are repeatable, and times are not.

| Build | 5 Mbit/s: s, MB, relay CPU s | 20 Mbit/s |
|---|---|---|
| Before the speed work | 31.0, 13.0, 22.9 | 10.5, 23.7, 4.6 |
| Segments alone, with the context-mixing coder and no value cache | 25.7, 3.81, 12.2 | 35.1, 3.90, 14.1 |
| With the column coder and the value cache | 7.4, 2.92, 1.5 | 5.2, 2.89, 1.4 |
| With the first segment as one group, and requests for single values | | 8.7, 2.93, 1.3 |
| The same, the slowest of 8 tablets from one position | 7.8, 2.92, 2.3 | |
| With a cut every 3 s; with a change of relay at each cut | 7.7, 3.08, 1.7; 6.8, 3.07, 3.2 | |

Segments alone fix the bytes, and are slower on a fast link, since the tablet then needs 25 s of CPU time. The group for the first segment shows no gain in one catch-up:
by estimate it saves 50 kB per connection, which is within the variation of the live writes. Live traffic takes 42.4 B per write, as before.

## Wrong guesses

- **That a comparison of compressed sizes finds the gain.** A pack of 256 revisions of 50 documents compresses almost as well without edits, while its live packs are 4 times larger.
  Edits that are under a third of the raw values now count as a gain too.
- **That a plan's steps could end anywhere.** They ended with stored packs, inside a group, so one segment in two was encoded again. For tablets they now end at multiples of 256.
- **That edits are never larger.** Writes that supersede 64 versions took 535 B as edits, and take under 100 B with back references. The old controller had hidden that.
  A pack whose old parents or versions outweigh its values is sent whole.
- **That values which are written anew gain nothing.** Columns halve them, and cost a tablet three times the CPU time or more:

| 400,000 Rewrites, fleet-shaped, one run | Whole values | Stored segments |
|---|---|---|
| Bytes per write | 78.4 | 37.2 |
| 20 Mbit/s | 12.9 s | 9.5 s |
| Loopback | 1.2 s | 9.0 s |

So a segment that saves under 64 B per write is sent whole on a link with a round trip below 10 ms, which no cellular link has. That rule needs no measurement of rates.

## Left undone

- The search for concurrent edits still looks up the live versions of each base, at about 60 µs.
- Edits of the open segment, and the dictionary of live packs, are in memory only.
- A relay that has imported a history builds its segments on one core, and sends whole values meanwhile.
