# State merges by name, and their verification

This replaces [Exact state merges](exact-merges.md).

## The problem

A state merge removed a version because the other side counted its dot and lacked it. That is wrong whenever a count covers a block that was never merged: after a clone, for format 1, and for an inflated context.
Fork marks, samples, lineages and adoptions tried to find those cases first. They took about 3,900 lines, and still lost acknowledged writes when both nodes had pruned.

## The choice

Every block already lists the versions that it supersedes. The store now keeps those names, and a merge removes a version because it is named. Absence decides only below a key's floor, or under a signed purge.
A Python model compared the options. These are seeds of 2,000 with a lost or a false conflict:

| Option | Clones | Inflation | Bytes per key of 100 writes |
|---|---|---|---|
| **16 names** | 0 / 0 | 1 / 1 | 119 |
| All names | 0 / 0 | 0 / 0 | 740 |
| 4 names | 29 / 7 | 144 / 64 | 30 |
| A cell per writer | 984 / 1 | 0 / 0 | 839 |
| Dots, digests and a union | 632 / 554 | 1,332 / 1,198 | 0 |

Each name is its own index key without a value, so a block's merge still reads nothing. One packed entry per key would be half the size, and would need a read or a merge operator.

## What names cost

Up to 500,000 blocks of one write each, merged with and without names. The CPU times are medians of three runs on a busy machine. The index is measured before compaction.

| Writes per key | CPU per block, µs | Index per key, B | Snapshot per key, B | Snapshot CPU per key on both sides, µs |
|---|---|---|---|---|
| 2 | 3.5 to 3.5 | 119 to 158 | 27 to 33 | 4.3 to 6.7 |
| 9 | 6.0 to 7.2 | 856 to 1,137 | 27 to 80 | 7.3 to 20 |
| 40 | 4.6 to 4.9 | 1,835 to 2,915 | 26 to 134 | 6.0 to 25 |

So a name takes 6.6 B in a snapshot and 28 to 39 B in new tables. A catch-up by blocks sends no further byte.
Forgetting is a scan, which follows the pruning of one block per four keys. A relay with all history never forgets, so it can answer for any version.

## The main job

Three alternating runs of cc7d292 and 47eee03 on an idle machine, with a new seed, 1.4 million writes and 20 Mbit/s. [Performance](../docs/performance.md#orders) has the command.

| Away | Measure | 47eee03 | cc7d292 |
|---|---|---|---|
| 1 hour | MB received | 25.97, 25.97, 25.96 | 32.50, 32.50, 32.37 |
| | Seconds | 19.5, 18.6, 18.6 | 21.0, 19.4, 21.2 |
| | The relay's CPU time, s | 24.8, 21.4, 19.1 | 27.6, 23.4, 27.4 |
| 5 minutes | Seconds | 4.7, 4.6, 4.4 | 3.4, 3.5, 3.8 |

So an hour away costs 25% more bytes, where the model had predicted 21%, and its median time is 13% longer. That is the price of losing no write to a clone.
The 4 hash bytes of a name do not compress, so a cheaper snapshot must send fewer names. No change aimed at the shorter time for 5 minutes, and its cause is unknown; 0d5ee6e had taken 3.4 s too.

## Verification

A blind merge cannot update a digest. So a digest is a sum over ranges of 1,024 keys, and a scan repeats only the ranges that the memtables have written. All readers of one pinned view share that scan.
`BenchmarkVerification` has 2 million keys: 874 ms for the first scan, 32 ms after 100 scattered writes, and 677 ms and 29 kB for a verification of equal states.

- A node announces a state digest only after 2 s without a change, since heads are never equal under load.
- The verifying node scans, and its peer answers from the shared scan. So a relay leaves it to its tablets, and the daily round is aligned with UTC, so that they share one view.
- The receiver's own newer writes would make ranges differ. It lists those keys one by one, and subtracts them from the digests.
- The verification also finds the keys of collected purges, which replaced the listing of the whole state.

## What the model on real stores found

| Fault | Fix |
|---|---|
| A node that falsely counted a purge's dot never took its marker. | A purge is new if the node lacks its signed claim. One that a later claim replaces can still be skipped. |
| The ingest took the child of a new block for new, so a late ancestor made its merged descendants merge again. | A store with holes looks up each block whose dot it counts. |
| A block merged after a repair had installed its version. A write in the same memtable then cancelled it without a deletion, and the installed entry stayed without its value. | Such a block looks up its versions, like a carrier. |
| The digest scan applied the names below a void marker, and the join did not, so one version was removed and fetched in turn. | Both ignore that marker. |
| A verification that had changed its sender counted as complete. | It is repeated in the background. |

## What was given up

The samples could show a fork through other keys, and so saved some writes that are older than a collected purge. Those are now lost; [Guarantees](../docs/guarantees.md#after-a-clone-or-an-upgrade) has that limit.
