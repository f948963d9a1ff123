# An oracle that is told of no fork

## The problem

The simulator's model compared each view with the merge of its heads, and excused whatever the store's own marks explained: `inexact`, the known forks, the lineage.
While a fork was hidden, it did not read the keys that a doubtful block wrote at all. With 3 keys in a third of the seeds, that was every key. So the checks could not see the losses
that the known faults described, and three files with 506 lines stated the excuses.

## The design

The model keeps every version with the blocks that add it and the blocks that supersede it. It finds the doubtful blocks from the dots alone: a block that a count can cover although it was never merged.
Three checks replace the excuses, and each is about versions, not keys:

1. Against the heads: a version of a trustworthy block is shown unless some block may have superseded it, and is not shown if a trustworthy block has. Without doubtful blocks this is equality.
2. Against the same disk's earlier reads and acknowledgements, whatever its heads are: a version goes only if a block supersedes it, and a winner goes back only in a purge.
3. After the faults: all states are equal, with no exception, and none has a version that some disk has seen superseded.

`faultmodel.go` has the only exceptions, which are the design's limits. A new fault forges a block under another device's writer, which inflates the counts.

| Option | Why it lost |
|---|---|
| Follow what each node has received, as the Python model does | It needs to know what each snapshot contained, so it would share the store's logic. |
| Derive "superseded" from ancestry alone, as before | A misled writer supersedes less than its ancestors. The model now checks each block's list against what its client was shown, and then uses the lists. |
| Excuse whole keys | That is what hid the losses. |

## What it found

| Seed | Fault | Fix |
|---|---|---|
| 59, 72 | A count, or heads above it, confirmed a clone's only copy, which was then pruned. | Carriers for a count that no hash verifies |
| 292 | An author that had merged its clone's block found that hash in its log, and counted its own writes as replicated. | A confirmation needs a position among the writer's own blocks. |
| 33 | A verification took one round trip for each differing range, and 150 ranges exceeded 60 s. | One request for many ranges |
| 245 | Two relays verified each other's old pinned views for ever, since each attempt kept those views pinned. | A view that is behind serves new verifications for 10 s. |
| 309 | A resumed verification got the oldest view with its digest, from before a repair. The rest after it included the wait for a reconnect. | The newest view; the rest counts one connection. |
| 129 | A purged version returned on a relay, and a tablet that still had the marker refused it for good. | That tablet takes it, and collects its markers. |
| 922 | A prune made a count cover a missing block, which then neither arrived nor caused a state merge. | A missing block counts as absent. |
| 345 | The rest after a round of purges included the wait for the verification, so purges stopped for minutes without any fault. | The rest counts only the scan. |

Reading the fix of a model failure found one more: a claim that two later purges had replaced passed for new, so a modified device could have repeated it to every node.

## Wrong guesses

- Eleven of the first 60 seeds failed in the check of `merged_blocks`, which is now the sum of the counts. That was the check's error.
- The set-up put format 1 blocks above carriers, which no release can write. A count covers the zero dot, so a snapshot then dropped a head with 307 trustworthy ancestors.
- Two defects no longer cause a violation that the seeds reach, and were removed. A base that the sender lacks is now verified like any other difference. A scan that ignores names seemed to be repaired by the verification with a peer. A scripted seed shows that it is not, so that defect is back.
- The first limit for revived versions was too narrow. If a purge costs a doubtful version, the version that it had superseded returns too.

## Exemptions that were too wide

A review compared each exemption with the limit that it stands for.

| Check | What it excused | Now |
|---|---|---|
| I5 | As many duplicates as the run had doubtful blocks, which is every block of format 1 | Only the first arrival of a doubtful block that the node does not store |
| Revived versions | Any version that was carried, or whose key a doubtful block wrote, also as the winner | Only one that a doubtful block adds or supersedes, and as the winner only after a purge |
| Purges | Tombstones after the slowest relay's clock; and the check always wrote a block first | The write comes only for a tombstone that was ahead of some relay's clock, and only the root's clock excuses one. |
| Destroyed writes | Two corrupted copies in the log, although the journal had two more | The journal's frames count as copies. |
