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
`TestKnownFaultCollectedPurgeHidesAnEarlierFork` showed that case, and failed at 47eee03 too. It is now `TestKnownFaultPurgeOfAPrunedSenderRemovesAWriteOfAClone`.

The write's author [now keeps it](bugs/purge-removes-unsent-write-of-clone.md). For any other holder, three ways out were examined. The first and [the last](bugs/late-edit-becomes-value-after-purge.md) were built, and withdrawn.

| Option | Obstacle |
|---|---|
| Keep each version against which only a count speaks | Without any clone, a tablet that was away revives every purged value that it holds once it meets a pruned node. The clone's write stayed, but 10 other tests of purges failed, among them `TestStateMergeShowsAPurge` and `TestRestoredImageRevivesNoPurgedWrite`. |
| Wait for a node with all history, and ask it by hash | It needs a new verdict in the protocol. Tablets of a site would stop syncing after each collected purge that one has missed, and a fleet of pruned relays has no such node. It is the option left to try. |
| Purge only what every enrolled device has passed | That also keeps a late edit from becoming the value. But `revert_deletes_late_edit_after_purge` and `watch_mirror_misses_edit_after_purge`, among others, need a purge while an enrolled tablet is offline, and the first needs its edit to win. A restored backup would still need the count. |

## Absence that proved no fork

In seed 40581 a forged count hid a delete and its purge from a relay, which therefore kept the value. The purger counted that value's dot and lacked it, and the merge took that for a fork of the value's writer.
That writer had never forked, but the relay's own purge then removed none of its versions, so a second purged version returned everywhere. `TestMiscountedPurgeRevivesNoOtherVersion` has that history.

| Option | Result |
|---|---|
| Tell by the signed claims that the holder has skipped a purge | It had merged a later purge of the same relay, whose claim replaces the skipped one. |
| Require that the two context entries of the writer differ | They differ for every writer that is still writing. |
| **A version proves a fork only if it is newer than every purge of the side that lacks it** | Chosen. The rule had considered only the purges that the holder did not count, and so had trusted one count to refute another. |

A node that was away since a clone still has evidence: the other branch's versions are newer than its own purges. Evidence is given up only where both nodes have merged a purge that is later than the whole fork.
