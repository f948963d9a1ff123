# Open: a write is lost under a fork that no node can see

**Found by** the simulator, in seed 171701 of 2861682. [The first analysis](../exact-merges.md#a-lost-write-that-is-not-fixed) has the trace and four options.

**Cause.** Two nodes have each pruned one branch of a cloned writer, and merge their states. The sender counts the dot of a version, lacks that version, and has a later one of its key.

**Why the merge cannot decide.** Without a fork, a sender that has superseded the version sends the same dots, counts and keys. Only the hashes differ, and the receiver has none to compare them with.
Keeping such a version would therefore add a false conflict to most merges between pruned nodes, in fleets without any clone.

**What was done.** [Three paths](state-merge-without-proof.md) on which the evidence existed are closed. One of them lost a branch in the adoption after the fork was found.

**The other keys do have evidence.** The last writes of the shorter branch are usually still the winners of their keys. The other side counts their dots, and has nothing as late. The filter of a download omitted exactly those keys.
A download with a filter now [compares them](../../docs/snapshots.md#forks) in both directions, and marks the fork before it merges. That fixes the original scripted case, which is now `TestMergeOfTwoPrunedBranchesLosesNoWrite`.

| Attempt | Result |
|---|---|
| The filter understates by four blocks each count that the sender has lower, and that no local hash proves | Kept. Alone it did not fix the test: the tablet with the shorter branch merged first, and then had the relay's count and check. |
| The filter also understates the counts that the receiver has lower | Removed. It did not fix the test either, since the sender had overwritten those blocks, and it sent values again in each download from a pruned sender. |
| The receiver requests the keys of its four newest winners of each such writer | Kept. |

The further keys could have made a merge drop a version that it had kept before. So a removed version now needs a later one that is new to the receiver, where any later one had sufficed.

**Cost.** Only a download with a filter pays, as one from a sender that has pruned the base. With 200,000 keys and 4,000 writers that were all behind, the samples took one scan of 0.22 s of CPU time,
32 round trips, 258 kB of requests and 479 kB of chunks, in one run. The sender scans its keys once more. The wire format is unchanged; a sender of 10de175 adds the values to the samples.

**The longer branch has evidence too.** Only the shorter branch was compared, so a shorter branch without a winner hid the fork. Samples and overlap now cover the newest versions of both branches up to the lower count.
The overlap has no values any more, which had been the reason to remove it for lower local counts. Two versions with one dot and different hashes also mark the fork, even if both lose.
A receiver with the higher count and without the hash now scans its state once and sends samples. One with the lower count receives [up to eight keys](overlap-lists-stored-batches.md) of four more blocks per writer, without values, while the filter has under 1,024 writers.
No format changes. Five tests that need a hidden fork had to overwrite more keys to keep it hidden.

## Why the rest stays open

The fork stays hidden if all compared versions of both branches lose to later ones or [could have been purged](unshared-purge-hides-fork.md), or if the sender changes after the samples.

The node with the higher count must then decide, for any lower count, whether a hash belongs to its own branch. Each block has content that its ancestors do not determine, so that takes at least about one bit per pruned block,
on every node and in every snapshot. No context of bounded size can do it. These options were estimated, and not built:

| Option | Limit |
|---|---|
| Pruning keeps a check of each block | It covers no hole from a snapshot, which every new tablet has. With four bytes per block, it adds 86 MB to each tablet per day at 250 writes/s, whatever its retention. |
| Snapshots carry those checks too | A new tablet downloads 800 MB for 200 million writes, twice the state. |
| Refuse a merge, or keep its versions, unless hashes prove each count | Pruned nodes without any clone would stop converging, or show false conflicts. |

**Not built.** Only a copy of every version that a state merge drops can repair the rest. Such copies have no end, since a fork can be found at any later time. They would contradict the erasure by age,
and would all return as conflicts. A delay before the author prunes only moves the limit.

**Tests.** `TestStatesOfTwoPrunedBranchesShowTheirFork` has one case for each rule. `TestBranchWithoutAWinnerLosesNoWrite` is the former expected failure.
In `TestKnownFaultWriteIsLostUnderAHiddenFork` the shorter branch now has no live version at all, and it is still expected to fail.
No test clones a real process.
