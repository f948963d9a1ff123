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

A download is never discarded for space. The first release discarded one that was larger than the sender's estimate of the whole snapshot, on the theory that its dead chunks prevented the merge.
The theory was wrong. The sender estimated its latest state and then resumed the older pinned view, which still had the deleted values, so the tablet downloaded them until nothing fitted.
A request with a limit now gets the latest view, or the one that was the latest at its own estimate. A download without a limit stops at the reserve, which leaves room to finish it.

Sending a limit with every request was considered, so that a download that cannot fit would never start. It was not built: the estimate samples 192 operations, and one that is too high
would keep a new tablet from a snapshot that fits.

## One rule for admission

Ten of the 30 seeds that failed among 10,000 had a full disk, and so did two that appeared once the simulator honoured tick requests. Two of them waited for a confirmation. In most others, two thresholds disagreed or a write met none.

| Failure | Cause | Now |
|---|---|---|
| A pack of 200 kB was fetched and refused every 2 s | Fetches ran above the reserve, and the pack did not fit into the quarter below it. | A refused pack or chunk counts as used. That stops fetches and starts pruning for it. |
| A tablet without a relay stayed paused | Fetches resumed at 1.25 reserves, but pruning without a relay's answer ended at 1. | The level stays full until fetches resume, and both read it. |
| Local writes took the last byte, so no checkpoint succeeded | An extent and the padding, 256 KiB each, were not counted. A test left 73 of 262 kB. | Each is at most a 16th of the reserve. |
| The sweep took the last byte | It writes each staged block again, and needed no admission. Found by reading; a test left 0 bytes. | It is admitted like a received pack. |
| Nothing was pruned beside a hole | The oldest file ended within the span of a state merge, and no later file was tried. | Each file's end is tried. A paused node also takes gains down to a 64th of the reserve. |
| A salvage of 2,310 staged blocks filled the disk | The wrong guess was that the blocks had to go. 1.66 of 1.82 MB were segments, which only pruning checkpointed. | A paused node checkpoints its segments, and a repack needs room only for the packs. |

Staged blocks can still fill a disk through the index. They are dropped if a peer has merged all their tips and their size covers the shortfall; otherwise a drop would only cost a refetch.
Drops back off from 15 s to 10 minutes, since a gap that remains fills the disk again.

Fewer levels were considered. Without the one at 0.75 reserves, the blocks in flight when fetches stop could take the room of local writes and of the snapshot that brings the deletions.
Without the one at 1.5, every prune would pause the fetches. So the four remain, as the limits of one function.

The simulator's small disks once had value runs of at most 48 kB, and the fleet checker excused two kinds of shrinking download. Both changes followed failures, and both are undone.

## Files after a crash

| Failure | Cause | Now |
|---|---|---|
| A relay on a disk of 2 MiB stayed full after a power loss during pruning | Its log had 2.8 MB. A repacked segment of 1.0 MB had returned, since its removal was not synced, and the pruned files were still indexed. Only the next pruning removes either, and it needs space or unpruned blocks. | Once per run, a node with low space removes the unreferenced files and finishes the pruning. |
| A salvage filled a disk of 2 MiB | One segment had 1.76 MB. The salvage wrote its blocks again as 0.78 MB of staged packs and 0.31 MB of orphans. The reserve covers a segment of 32 MiB only on a large disk. | The segments of a memtable end at a quarter of the free space. That changes nothing above 128 MiB. |

Syncing the directory after each removal would have covered only the returned segment. Cleaning up at every start was rejected, since it reads all locations, which a relay has many of.
Truncating the damaged segment after the salvage was rejected too: a real disk is full before then, and the node does not start.

## Dead values

A deletion makes a value run due after 10 s. The index is compacted when deletions have removed a quarter of it, or a quarter of the reserve while space is low.
Pebble's estimate of dead bytes was the first trigger, and was 0.5 of 4.2 MB after every key had been deleted: it omits values in the tombstones' own level. A value run now samples the sizes of 32 deleted values.
One manual compaction needs room for all that it keeps,
so each step covers 16 MiB of tables. A timer for all pending values was rejected: a quiet tablet would rewrite a level for every few writes.

The first version compacted before it pruned, whether or not the result could fit. Under load, on a disk of 96 MiB, that took the last free byte and delayed pruning by 20 s.
Pruning now comes first, and a compaction starts only if its estimated output fits, or after a state merge into an index of at least half the free space.

### A compaction that fails

`TestFullTabletTakesDeletionsWhileItsCompactionDoesNotFit` timed out in CI, and in 1 of 40 runs under load. The trace of that run showed two state merges. The first brought 56 MiB of live values,
and its compaction failed for lack of space, which pauses the index's scheduler for 10 s. The second brought the deletions 8.7 s later, so its compaction was cancelled. That attempt had consumed
the only record of the deletions. Pebble estimated 19 of 463 MiB as dead, so no later compaction seemed to fit, and the 4 overlapping runs were too few for an automatic one.

A compaction now stays due until its last step has succeeded. A cancelled one is tried at the next maintenance, and a failed one backs off from 10 s to an hour, since one that does not fit writes all the free space.
A restart lost the same record, so a store that opens on a full disk compacts without an estimate. With the relay's writes slowed at random, 35 of 40 runs had a cancelled compaction, and all 40 passed.

The first version also tried that with no free byte, and `TestFullDiskFailsWritesOnly` then failed in 17 of 18 runs: the oldest file had been removed ahead of its pruning, and `Verify` found it missing.
The likely reason is that pruning waited behind the compaction. A retry now needs an eighth of the reserve, and 40 of 40 runs passed.

Letting a manual compaction end the scheduler's pause was considered. It would save up to 10 s, but Pebble runs a due automatic compaction first, which would then fail without any delay.

### Runs that outgrow the free space

On a disk of 1,400 MiB with keys in scattered order, a full tablet never freed its deleted values, in 3 of 3 runs. In the first two it had 941 and 1,013 MiB of runs, with 445 and 372 MiB free.
Fetches stop while the compaction of the runs still fits, but pruning then turns the log into more runs without gaining space. Pebble's automatic compaction takes the oldest 500 MiB,
which omits the deletions, and it has priority over a manual one. It failed every 10 s, and the manual one never started.

| Option | Result |
|---|---|
| Compact the runs in bounded key ranges | Rejected after reading Pebble 2.1.7. A manual compaction adds every run that overlaps an input, and a run of scattered keys overlaps all others. |
| Split the runs by an excise first | Not built. The parts share one file, which stays until the last of them is compacted. |
| Suspend automatic compactions on a full disk | Not built. Pebble copies its options when it opens, and the manual compaction would fit only if nearly all values were deleted. |
| Compact before a value run after which the compaction might not fit | Built. It needs the runs and the base level of 64 MiB, whatever the size of the index. |

The first version stalled in 3 of 3 runs, and the second in 4 of 6. The traces showed these further causes.

| Failure | Cause | Now |
|---|---|---|
| The runs passed the limit without a compaction (inferred) | Pruning and the background copier each added a run after the same measurement. | A mutex covers the measurement and the run. |
| One step of a manual compaction took all the free space | Its key range followed the bottom level, which was nearly empty, so it rewrote 360 MiB at once. | Large runs are compacted first, and the range follows the tables of all lower levels. |
| One failed compaction was enough to stall | Pruning added hundreds of MiB of runs during the scheduler's pause of 10 s. | The copy waits for up to 30 attempts, unless the disk is exhausted. |
| The free space fell to 8 MiB | About 200 MiB of values were copied before any file was removed. The likely reason is a prefix that was proposed for the budget. | An approved prefix is pruned file by file while space is low. |
| The process ended with `did not find manual compaction`, in 1 of 6 runs | Pebble keeps its cached pick of a cancelled manual compaction. | The scheduler recovers from that one panic, which precedes any change of state. |

`go test -run TestLargeFullTabletTakesDeletions -large-disk-mebibytes 1400 .` repeats the run, in about a minute.

## Limits

Another program can take the space that the compaction of the runs needs. If the runs then exceed 500 MiB, the deleted values are freed only once about 500 MiB are free.
A state merge copies all pending values without that check, since it holds an iterator that would keep the inputs of a compaction on the disk.

A disk that another program fills to the last byte is pruned only if the oldest log file is checkpointed and its values are copied. Otherwise the node waits for space.

## A full relay

It keeps its history, stops fetching, and announces that it is full. No node takes it as its upstream, and tablets replace the link as if the relay had shed them. It renews its rank when it resumes, since it would otherwise be a root that lags.

The announcement once waited until maintenance had nothing left to free. In `full-disks`, a manual compaction sat out two retry delays of 10 s, so the relay announced 24 s after its disk was filled,
and a tablet's write took 7.6 s to arrive elsewhere. Now a failed compaction ends the manual one, a failed commit measures the space, and the tick announces any pause of 2 s.

## A rebuild above a pruned log

No block of a pruned log can merge after its index is discarded. The salvage wrote each recent block to an orphan file and to the staging area, without admission.
In the simulator that filled a disk of 2 MB to the last byte, with 1.06 MB of orphans and 1.08 MB of log. Dropping staged blocks needs a checkpoint, so the node never recovered.
If two copies would leave little space, the salvage now writes only the orphan file. The orphan pass stages those blocks later, with the admission of any pack from a peer.

## A limit for deletions

Deletions needed no admission. In the simulator an offline tablet with 4,000 unsent writes went from 44 kB free to 0 through them. Its relay then confirmed those writes every 2 s,
but the confirmation is a commit, so the tablet could neither record it nor prune. Deletions now fail below an eighth of the reserve, where no compaction runs and so they could free nothing.
