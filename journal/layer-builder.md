# Building layers

## The problem

A relay encoded every key again for every catch-up: 29 s of CPU time for an hour's absence, and two minutes for 12 hours. [Layers](../docs/layers.md) encode state once. Someone has to build them while the fleet writes,
for a few percent of a core, with bounded disk, on whichever relay is the root, and so that a crash or a damaged file costs only time.

Unless a row says otherwise, the figures are from `BenchmarkOrders` in `internal/layer`: single runs on a shared machine with a load of 50 to 250, where CPU times are up to twice those of an idle one.
It averages each absence over all alignments to the cuts, and counts the blocks at both ends with 39 B each.

## Where the values and the bases come from

| Option | Cost | Result |
|---|---|---|
| Pin the store at each cut, and compare two pins | A pin must last as long as the longest layer, hours, and does not survive a restart. | Not built |
| Fold the log's blocks | Needs no pin, and could cut in the past. It would repeat the rules of carriers, names and purges outside the store. | Not built |
| Read the new values from a pin, and the bases from the log | A base older than the value cache costs a pack. The relay's former search took 5 s for each hour of writes, and a pruning relay has no such log. | Not built |
| **Read the state at the previous cut from the layers themselves** | About 3 decodings for each encoding | Chosen |

With the last option only the cut needs the store, and its pin lasts a fraction of a second. A merge reads nothing but layers, so it can be preempted, repeated after a restart, or done by another relay.
A layer is then the difference of two states and not of two logs, so a state merge, a verification, a collected purge and a change of root all take one path: compare every key, and decode only what differs.

That difference is dangerous in one case. A new root may count a clone's block without having its version, and a layer that listed the version as replaced would remove it from every tablet. So a version is listed only if the store has its name.

## No catalog file

The plan had a persisted catalog, with its own checksum, order of writes and rebuild. Each header already names both its cuts, so the directory is the catalog: a layer exists once its rename is durable, and relays exchange only lists of file names.
Two roots in a partition produce two branches of one graph, and need no rule besides "the cut with the most blocks wins".

## Which layers

A layer costs about 16 B for each write, plus an overhead for each key that it shares with its neighbours. These are the sizes with the first trained model:

| Cuts | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|---|---|---|
| MB | 0.16 | 0.31 | 0.60 | 1.15 | 2.17 | 3.95 | 7.0 | 12.4 |

| Schedule | An hour away, against one layer | Files that each relay copies | |
|---|---|---|---|
| Aligned layers of 1, 4, 16... cuts | 1.41 times, in the prototype | About 180 B per write (estimate) | |
| **Aligned layers of 1, 2, 4... cuts** | 1.29 times there, and about 1.25 here | 300 to 400 B per write, or 100 kB/s | Chosen |
| Also layers from the last coarse cuts to each newer one | About 1.1 times (estimate) | 850 B per write, and 2.5 times the encodings (estimates) | Not built |

The smaller fan-out costs no more encodings: a key is encoded again only when two of its records meet, which happens the same number of times with any fan-out. It also leaves one useful layer for each cut, so the choice of a chain is a linked list and no search.
The third schedule would save about 3 MB of 24, and make the root send 100 Mbit/s to 59 relays.

The first version kept the two newest layers from the empty state, and merged only above the older one. A small state is renewed every few cuts, so 700 cuts left chains of 44 layers. Keeping the oldest one that is still useful bounds them by 20.

## The model

The first model of a dataset has seen no edit. I expected an estimate of staleness to replace it, but that estimate looked only at whole values, and the model stayed:

| | 5 minutes | 30 minutes | 1 hour |
|---|---|---|---|
| Never retrained | 3.28 MB | 16.5 MB | 31.2 MB |
| Retrained with edits | 2.69 MB | 13.5 MB | 24.7 MB |

The builder now trains a second model and compares the two on keys that neither training needs. That costs about 20 s for each million writes. With a threshold of 8%, a depot that grew from 6,700 to 36,000 keys kept its first model at 164 B per key, so it is 3%.

## The file

The writer makes two passes, since the header must precede the pages and has their Huffman codes and their table of writers. The second pass reads a temporary file and decodes no value.
The file has no page index: a tablet stores the location of each version, and the builder indexes a layer in memory when it first has to skip keys.

| A key of an order that has had all its edits | Bytes |
|---|---|
| The value | 114, with a model from 70,000 keys |
| 6.2 short names | 12.3 |
| The hash prefix | 8 |
| The time, dot, author, key, sizes and page | 8.8 |
| The header, mostly the context | 1.0 |
| 0.06 full names | 0.5 |

The prototype had no names, and the targets for 12 hours and for an empty tablet come from it. Short names add 9%, which is about the distance to those targets.
They stay, since without them a merge between two tablets must either drop a clone's conflict or revive an overwritten version.

## The builder's time

A run of 1.2 million writes took 359 µs per write at a load of 100, and one with a tenth of the write rate 184 µs.

| Part of the first run | Share |
|---|---|
| Seven trainings, where a long history has one for each million writes | 24% |
| Decoding values and bases | 29% |
| Encoding | 24% |
| Decoding pages | 12% |
| Seeks in the store's index | 10% |
