# The change feed, key history and revert

## Problem

A watch coalesces, omits an edit that lost a conflict, and cannot move to another relay, so a feed to a back office missed a technician's "completed".
Auditing one order took an export of the whole history. Only the chosen options below were built; the others were rejected by their sizes.

## The cursor

| Option | Verdict |
|---|---|
| A log position, as for a watch | Each relay has its own order. Rejected. |
| A time | An offline write arrives days after its time. Rejected. |
| The context | Exact and independent of links, but 11 B per writer: megabytes. Rejected. |
| The heads of the blocks that were passed | Those are closed under ancestors, so the heads name them on any replica. 1,118 characters in a fleet history. Chosen. |

The heads are updated from each block's parents alone. Resuming reuses the walk that plans a fetch, which stops at the recorded heads of a log prefix, so a page does not cost the history.

Thousands of returning tablets make thousands of heads until the next write links them. Such a cursor exceeds the request headers, so `POST` takes it as a body. Emitting only short cursors
was rejected: at the end of a quiet log there may be none.

The walk cannot follow links through a snapshot's hole. So a node requires a cursor to cover everything up to its last hole that is not [filled](filled-holes.md), and refuses some that it could have served.

## The history of a key

| Option | Verdict |
|---|---|
| Scan the log | 1.7 s for 2 million blocks, as measured for a revert. Rejected. |
| An index of key and version | An entry per write on every relay, in the path of every catch-up, and a migration. Rejected. |
| Follow `supersedes` | A version has a prefix of its block's hash, which the position index can seek. No new data. Chosen. It cannot look behind a block that is not stored. |

## Revert

No index has the authors, and a block may be merged long after its time, so a revert reads the keys of the whole log. It then takes the keys in log order, so that consecutive ones share
a pack. The first design wrote one block per key, and skipped a key with any live version of another device. That was wrong twice: after a concurrent edit the
reverted value could stay the winner, and the other keys of its batch were undone without it. Now a key gets the version that would win without the selected writes, and
about 2,000 keys share one conditional block, which is planned again if a key has changed meanwhile. Skipping the whole batch of a key that was edited later was rejected:
one edit would protect the other 999 values of a bad import.

If another device edited a key between two selected writes, the revert restores that edit. Skipping the key would have left the faulty value in place.

[Changes, history and revert](../docs/changes.md#speed) has the figures.
