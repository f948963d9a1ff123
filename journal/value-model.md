# A static model for values

## The problem

A tablet stores layers as it receives them, and decodes a value when it is read. So each value needs a record that decodes alone.
The adaptive coder of [edits](edit-coder.md) takes 0.56 ms for one read, and zstd without a dictionary leaves 773 of an order's 1,419 bytes.
The goals were 121 B per order, 5 µs to decode it, 20 s of CPU time to train, and 5 MB in a decoder.

A prototype had shown that static rANS tables work. It stored a value uncompressed if one separator was unknown, trusted its input, and trained for 47 s.

## The design

- A value is split into tokens by `delta.FindScalar`. A separator is a state of the model or is spelled. A scalar is a time, a decimal, a text of the vocabulary, a copy, or words.
- Everything is a number with a role and four contexts. Each level of a role has tables for some contexts and a precision: its symbols are the leading bits of the number.
  So one coder and one trainer serve states, words, characters, times and prices.
- The trainer chooses the levels from the last to the first, each for its gain over the others minus its size in the model.
- An edit has an operation for each token of the base, and codes new tokens with the roles of whole values. The kept tokens are their context.
- The last rANS state of an edit is a 24-bit checksum of the result. The first state is stored without leading zeros. Both together cost a whole value 1.1 B and an edit 3.3 B.
- Binary values, values over 64 KiB and scalars over 2 KiB go to zstd or stay as they are. Their edits can still splice.

## Results

Orders, seed 1, 3.3 million writes. The model was trained on 192,000 keys, nearly all as of an hour before the end, a third of them with a base. The other rows are from keys that it had not seen.
All times are from a shared machine with a load of 40 to 200 on 32 virtual cores.

| | Bytes | Encoding, µs | Decoding, µs |
|---|---|---|---|
| A whole value (1,491 B) | 106.6 | 35 to 48 | 11 to 14 |
| An edit over 5 minutes | 14.6 | 19 to 25 | 9 to 13 |
| An edit over an hour | 42.2 | | |
| All records of 5 minutes and of an hour, from a tenth of the keys | 1.16 MB, 12.2 MB | | |
| 1 KiB and 1 MiB of random bytes | 2 more | 14, 670 | 0.03, 30 |

The model has 240 kB, parses in 5 ms, and takes 2.1 MB in a decoder and 4.2 MB in an encoder. The training takes 13 to 16 s and a peak RSS of 680 MB.
With 3,000 random member names and random words in each value, it takes 50 s and 840 MB.

**Decoding misses its goal.** Of 1,500 batches of 1,000 records, the fastest took 5.2 µs per record, the first percentile 7.5 and the median 14.1.
Between them, zstd decoded the same values in 4.3, 4.7 and 6.1 µs. An order has about 300 symbols. About 40% of the time is in four dependent loads: slot, lookup, entry and text.
Four records that stay in the cache take half the time. No idle machine was measured.

Other shapes, with seed 7 and a fifth of the keys held out. Edits are of one write. Only the stamps of documents and base64 led to a change of the coder, before they were measured.

| Shape | Trained keys | Size | Whole | Edit | Untrained: whole, edit | Model, kB |
|---|---|---|---|---|---|---|
| Orders | 24,500 | 1,419 | 105.5 | 10.9 | 772, 181 | 69 |
| Indented orders | 24,500 | 1,751 | 109.6 | 11.0 | 804, 309 | 71 |
| Orders as documents with stamps | 26,900 | 1,712 | 129.4 | 12.2 | 903, 292 | 81 |
| Inventories, with data as names | 24,000 | 585 | 55.2 | 18.6 | 247, 101 | 21 |
| Rewritten notes | 24,000 | 323 | 19.9 | 17.1 | 237, 199 | 13 |
| Readings with 16 random bytes | 24,000 | 169 | 28.0 | 27.7 | 157, 60 | 2 |
| The operations of botocore's API descriptions (real text) | 13,600 | 783 | 92.4 | | 387 | 56 |
| Their shapes | 77,500 | 496 | 69.1 | | 231 | 178 |

The model's size follows the dataset without a setting, since each entry needs 16 keys:

| Trained orders | 20 | 100 | 1,000 | 3,000 | 10,000 | 30,000 | 192,000 |
|---|---|---|---|---|---|---|---|
| Whole, B | 464 | 219 | 151 | 137 | 125 | 116 | 107 |
| Model, kB | 1.5 | 3.5 | 9 | 18 | 36 | 78 | 240 |

A stale model, in bytes per order against a new one:

| Change | Stale | New |
|---|---|---|
| A tenth, a quarter or all of the values have another seed's vocabulary | 118, 126, 163 | 117, 119, 113 |
| About 12 hours later, whole and edit | 108, 12.5 | 106, 9.5 |
| The orders become documents | 356 | 129 |
| No sample had a base: edit | 22.6 | 11.5 |

## What each change gained

| Change | Effect |
|---|---|
| First version (ae83abc4) | 116.9 B |
| A word role for each field, one for all prose, and thinning by the variety of a role's symbols | 110.2 B. These were not measured apart. Before, the constant words of identifiers filled the sample, and a technician cost 22 bits instead of 6. |
| 4, 7 or 12 million events in the sample | 115.6, 110.2, 106.2 B; the runs also differed in the share of numbers, worth 0.6 B. With 7 million, half the keys gave the same result. |
| Events of 16 bytes, a sketch before the tallies, and one map operation per word | Training from 20 to 15 s, together |
| A shortcut for roles with one likely number, and slots by level | Decoding in the cache from 7.1 to 5.1 µs |
| Lookups inside the entries, and slots of 8 bytes | 9% less decoding time, and 6% more for encoding |
| A word's symbol as the next context, instead of a hash without its case | 3% less decoding time for 0.4 B |
| The two previous words as a context of prose | 0.6 B |

The percentages compare the CPU time of builds that ran at once on one core, three times each. Alternating runs differed by more than the effects.

## What lost

- **Table entries from 4 keys** give 104.1 B instead of 110.2, for twice the model. The vocabulary would still need 16. But pairs and triples of frequent words
  can spell a name or a sentence that few keys have, and an erasure would leave it in the model. So every entry needs 16 keys, also those of numbers and characters.
- **An estimate of staleness** (ae83abc4) took the share of the bits in escapes and spelled words. It gave 1.03, 1.07 and 1.25 where the truth was 1.02, 1.06 and 1.45.
  It could not see a model that lacks edits or had few samples. The builder trains a rival and compares the two on held-out keys instead.
- **Fewer levels** (each must gain 0.04 bits per number) cost an edit 0.6 B, and saved no measurable time.
- **Other preferences for the reference** of a time (16 instead of 4) or a decimal (64 instead of 8) cost 0.1 B each.
- **A wrong guess:** that more keys were the way to a better model. The limit was the number of events that the trainer kept.

Not built: a linear predictor for numbers that grow with time (an invoice number costs about 28 bits), and the decoding of two records at once, which would hide the loads.
