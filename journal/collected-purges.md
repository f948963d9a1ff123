# Collected purges after a clone

## The problem

A collected purge leaves no trace of its keys. So a merge removed each older version that the purger counted and lacked, also if the count stood for a clone's block.
47eee03 had kept such a write if a sample showed the fork: `TestUnsharedPurgeHidesNoFork` passed there, and lost a write in all four merges after the samples were deleted.

## The options

| Option | Result |
|---|---|
| A relay with all history keeps its markers | Exact for that relay, but its index and each snapshot would grow with every purged key. |
| Keep the versions from the dot at which a live version shows the fork | It never revives a value, but lost a write in two of the four merges: the fork can begin earlier. |
| **Ask by hash where that is possible. Otherwise keep all versions of a writer whose fork shows.** | Exact against a relay with all history. Against a pruned node it can revive that writer's purged values, as 47eee03 did, but it keeps the data. |

The question names a version's block by its hash prefix, once per writer, and only for versions outside the base. An installation that finds a fork after it has applied a purge starts again from the saved chunks.
A version stays purged if the other side's count ends with its very block.

## The limit

If the sender has pruned and no live version shows the fork, its bytes equal those of a node that had merged, deleted and purged the write. Telling them apart takes at least one bit per pruned block.
`TestKnownFaultCollectedPurgeHidesAnEarlierFork` showed that case, and failed at 47eee03 too. It is now `TestCollectedPurgeOfAPrunedSenderRemovesAnEarlierMiscountedWrite`.
