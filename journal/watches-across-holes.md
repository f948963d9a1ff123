# Watches across holes

## The problem

A watch reads the merge log, and a snapshot leaves a hole there. So every absence of over half an hour voided the cursor, and the app had to discard its mirror and scan all values again.
That also kept state from replacing blocks for shorter absences.

## Options

| Option | Result |
|---|---|
| Record the changed keys of each installation | A list of up to 2 million keys per hole, written for watches that may never come, and one more thing to prune and erase. Not built. |
| Keep the snapshot's chunks and replay them | They have neither the result of the join nor the local conflicts. Not built. |
| **Scan the index for the versions with the hole's stamp** | Nothing is stored. Each installed version already has the stamp as its position, and the change feed's gaps select them in the same way. |

The scan reads no values, and adjacent holes share one. The cursor gains the end of those holes and the last key, so a watch resumes inside a hole, also after a restart.
A version that is superseded during the scan needs no event, because its successor is later in the log.

## Purges

A key that is deleted and purged within the hole has only a marker, whose version is that of the purge. Reporting that version was the first idea.
It is later than almost every other version of the hole, and the watch must void its cursor for any event below a purged tombstone, so nearly every watch would have ended.
The second idea was a delete with the time of the greatest purged tombstone, which the signed claims give. No write has that version, and the scenario `purges` reported 241 such events in one of three runs.

| Option | Result |
|---|---|
| The tombstone's name | It has only half of the hash prefix, so the version would still be invented. |
| Store the tombstone's version in the marker | Exact, but it changes the index, the memtable and both chunk formats. Not built. |
| **Void the cursor if the installation removes a value and adds no tombstone** | That needs an absence longer than the tombstone retention. The purge of a tombstone that the node already had needs no event. |

A watch also ends at a key that a later purge has removed before the watch crossed the hole, since that tombstone may have come with the hole.

A review found two more errors. A winner that the purge had uncovered got no event if the hole also had a loser. And adjacent holes used the stamp of the first, although that of a later one can be lower.

## The order of events

A checker of recorded histories reported that a watch had missed changes. It expected the event of a write after those of its ancestors, and the events of a hole come in key order.
No release has promised an order across keys, and coalescing has always broken it. The installed versions have one position, so an order by time would need a sort of up to 2 million keys per watch.

A pruned prefix still voids a cursor. It forgets the stamps of the holes in it, so a cursor among the local writes of a download could miss that snapshot.
