# The state merge

[Format 2](format-2.md) lets any two replicas join their states. This entry records what a model of that join found, and what the join costs.

## The model

Equal heads can now hide different states, so `TestModel` in `internal/snapshot` compares states. It runs 120 random steps on three or four real stores: writes, batches,
block exchanges with gaps, prunes, downloads that change sender, power losses and full disks during them, restores, clones of running processes, hundreds of concurrent heads,
and format 1 blocks. After each step an oracle computes the versions, heads, block count and context from the full DAG, without dots. At the end the replicas sync
along a chain, with no further write, and must have one state. A seed takes about 0.4 s of CPU time. It ran on real stores because most of the faults below
are in log positions, files and pins, which a model of sets does not have.

Without format 1 blocks and clones, no seed ever had a wrong state. Of the first 150 seeds with either, 71 differed from the oracle.

| Found by | Fault | Fix |
|---|---|---|
| Model | A superseded format 1 or ambiguous version stayed live on some replicas for ever | The inexact flag, below |
| Model | A child merged above an ambiguous parent that only the count covered, and the parent's writes were lost | Such a parent is missing. A block that may be in a hole is dropped, and state brings it. |
| Model | Contexts were compared only where the peer was ahead and the last block was stored | Both directions, by the 4-byte check |
| Review, simulator | A filter covered an ambiguous version that the sender's context did not name, so it was never sent | A filter covers no ambiguous dot. |
| Review | Blocks that a relay merged during its download were never compared with the target | The last step is exclusive, and compares them. |
| Review | A filter could count blocks that a crash then lost | A sync precedes the request. |
| Review | A partial key could never be continued once its blocks had merged | The sender always sends the key that a request continues. |
| Model | After a power loss, the saved progress named a file without a directory entry, or bytes that a later chunk had overwritten | Two syncs |
| Model | A pin denied its genesis block, which was then taken for that of another dataset | Position 0 also meant "unknown". |
| Model | Finished keys came again if the new sender had pruned the old target's heads, or the receiver its base | The sender says when it needs a filter, and a download keeps its base. |
| Basic test | A pruned receiver got 472 versions in place of 50 | A filter whenever the log after the base has a hole or exceeds 1 MiB |
| Simulator | Staged format 1 blocks were dropped by an installation | The receiver asks about each. |
| Simulator | They were still dropped if the sender could not tell, and so were those of a forked writer | They are kept for export. In the staging area, a sweep could merge them twice. |

20,000 seeds ran while these were fixed, and the last 8,000 all passed.
Ten seeded defects each fail the default 48 seeds: between 1 of them (no listing of suspect keys, no comparison of contexts, a second merge of an ambiguous block) and 44.

## Replicas that had to guess

[Exact state merges](exact-merges.md) has since replaced this.

A context cannot name a format 1 block, nor an ambiguous block that entered a hole before its fork was known. Keeping both sides' versions loses nothing, but nothing ever removed the extra ones.

| Option | Result |
|---|---|
| A digest of the state in each announcement | Rejected. Merges are blind, so they cannot tell whether a removal removes anything. |
| Rewrite each doubtful version in a new block | Rejected. It spreads a false conflict to the whole fleet, and the new version could win. |
| A stored list of doubtful versions | Rejected. It needs a limit and a flag in each chunk, and a scan finds the same keys. |
| One flag, and a later merge that lists the suspect conflicts | Chosen. A key is exact if one exact side had all its resulting versions, so the flag clears without any further state. |

The first version repeated those merges on a timer, for ever if no replica was exact. A peer now announces its count of installations, and a merge is repeated only after a change.

## Wrong guesses

- "A block that may be in a hole can merge again, if that marks the replica inexact." Its children then looked new, merged twice, and caused false fork marks; 7 of 200 seeds failed. No block merges twice now.
- "A writer's count says which ambiguous blocks a hole may have." A merge between two branches of equal length raises no count. Any ambiguous block with old parents may be in a hole.
- "The reply about the context shows whether the sender can use the base." It may prune between two requests.
- "Producing chunks is 35% slower." That was the machine's load; alternating runs show 7%.

## What remains

Counts cannot prove a fork that began inside a hole, since only the last block of each writer has a known hash. The model marks such forks itself, as a replica with both branches would.
It does so too for a fork between staged blocks or an earlier target and the new target, and for a second, earlier fork of a marked writer. None of those is compared.
A change of target discards the unfinished versions of one key, so a key must get through within one pin's lifetime.

## Cost

2 million keys from 4,000 writers, and a delta of 20,000 writes. CPU seconds of one process, median and range of three alternating runs, on a shared machine with a load of 40 to 80 on 32 cores.
The last column is one run. All figures are for plain chunks.

| | First release's format | Format 2 | With dot columns and seeks |
|---|---|---|---|
| Bytes per key | 77.6 | 85.9 | 81.7 |
| Produce | 12.0 (11.6 to 12.8) | 12.8 (12.3 to 13.6) | 14.1 |
| Store the chunks | 2.1 (1.8 to 2.1) | 2.1 (1.9 to 2.3) | 2.0 |
| Install | 7.3 (7.3 to 7.6) | 8.1 (7.6 to 8.5) | 8.5 |
| Delta: kB, with the context | 836 | 905 | 860 |
| Delta: produce | 1.5 (1.5 to 1.7) | 1.7 (1.5 to 1.7) | 1.8 |
| Delta: install | 0.77 (0.75 to 0.77) | 0.90 (0.89 to 0.93) | 0.39 |

Dots first used the packs' encoding, in which random bytes lie between tokens. Columns alone halve their 8.3 B per key. An installation read every local key;
seeking after 8 steps alone gives the last row's gain, which is the time for which a relay pauses its fetches.

`go -C bench run . compare --snapshots --shape fleet --link loopback --nats none --writes 4000000 --keys 2000000`, three runs of one build and then three of the other, on that machine:
an empty tablet took 17.8 s (12.1 to 20.7) against 16.3 s (11.2 to 23.0), 9.8 CPU seconds against 8.8, 5.8% more bytes, and 83 MiB against 82.
The receiver's CPU time is thus about 11% higher. A profile shows no single cause: each index entry is 10 B larger.

Over connections of 50 kB, 6,100 heads with a change of target take 22 connections. A key with 1,000 versions of 64 KiB takes 2,001 connections and 100 MB,
since only the first chunk of a connection resumes. The estimate chose wrongly in all four tests with one large value among 200 small ones per pack, until it sampled operations by bytes.
