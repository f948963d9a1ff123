# Disks that never fill for good

## The problem

A tablet whose disk was smaller than its state and its budget filled it. Pruning then failed, since it writes before it removes: the prefix's values go to the
index, and a checkpoint records the hole. The tablet fetched the same blocks again at 200 to 600 kB/s, for ever. Deleting the keys did not help, for two reasons.
The deletions followed blocks that did not fit, and deleted values stayed in the index until 4 MiB of further writes made a value run due and 7 to 20 runs a compaction.

## Levels of free space

The reserve is ten value runs, 120 MiB, or a quarter of a smaller disk. `store.SpaceLevel` lists what starts at 1.5, 1, 0.75 and 0.5 reserves.
Commits call `statfs` once per 64th of the reserve, and maintenance once a second.

| Option | Result |
|---|---|
| A ballast file that is removed to make room | Not built. It costs every node its size, and a directory that is full at the upgrade has none. |
| Remove the oldest file first, and record the hole afterwards | Built, only for a disk that another program has filled. After a crash in between, those blocks count as damaged, and their values are in the index. |
| Prune down to a lower budget in one step | Rejected: that copies all values of the prefix before it frees a byte. Pruning goes file by file. |
| A fixed reserve | Failed: on a disk of 96 MiB, a catch-up stopped at 18 MiB free, and the copy of the first file's values then left 4 MB. Uncopied values and uncompacted runs now count as used. |
| Prune unreplicated writes as a last resort | Built, and removed: the index has only one copy of them. New writes fail instead, until a peer has the old ones. |

Prefixes were recorded every 256 blocks, which is 256 MiB of the largest values. A step now follows the links from there to the end of a file.

The first version of the early removal looked for the oldest file above the pruned prefix. But the hole's record often fits where the checkpoint does not, so it chose a file whose values were not copied, and freed nothing.

The gain of a step was first the size of the retained packs. A file of 1.5 MB with a few kB of them then stayed on a disk of 2 MB for ever. The gain now follows the offsets in each file.

## A state that does not fit

A full tablet asks its relay for a snapshot every 10 s, or after the backoff of a refusal, and says how many bytes fit. The relay estimates the live bytes of its log from the tablet's count on, and refuses
a larger one. Once the keys are deleted, that estimate is the tombstones. If ordinary writes exceed the remaining room first, which is at most 22 MiB, only deletions on the tablet or a wipe help.

A download is kept on a full disk. The exception is one that is larger than the sender's estimate of the whole snapshot, since its dead chunks are what prevents the merge. The first rule, to discard any download that
had been given a limit, lost valid chunks in the simulator.

## Dead values

A deletion makes a value run due after 10 s. The index is compacted when deletions have removed a quarter of it, or a quarter of the reserve while space is low.
Pebble's estimate of dead bytes was the first trigger, and was 0.5 of 4.2 MB after every key had been deleted: it omits values in the tombstones' own level. A value run now samples the sizes of 32 deleted values.
One manual compaction needs room for all that it keeps,
so each step covers 16 MiB of the bottom level. A timer for all pending values was rejected: a quiet tablet would rewrite a level for every few writes.

The first version compacted before it pruned, whether or not the result could fit. Under load, on a disk of 96 MiB, that took the last free byte and delayed pruning by 20 s.
Pruning now comes first, and a compaction starts only if its estimated output fits, or after a state merge into an index of at least half the free space.

## Limit

A disk that another program fills to the last byte is pruned only if the oldest log file is checkpointed and its values are copied. Otherwise the node waits for space.

## A full relay

It keeps its history, stops fetching, and announces that it is full. No node takes it as its upstream, and tablets replace the link as if the relay had shed them. It renews its rank when it resumes, since it would otherwise be a root that lags.
