# The tests that became weaker between 47eee03 and 2bb644c

A model reviewer, who had written none of these changes, checked each group. "Read" means a verdict from the code and the `Changed-test` trailers, without a build that has the bug.
[Test changes](test-changes.md) has the earlier commits.

## Restored

| Test | What was too weak | Now | Evidence |
|---|---|---|---|
| The simulator's checks of gap-free state, I4, I7, I9, readiness, the wipe barrier, `current` and convergence | They excused every block of format 1 on a pruned node, although such a node waits for those ancestors. | They excuse only the blocks that a fork has miscounted. | A draft passed 190 seeds with format 1, and the change itself those up to 400. Two others failed for [other causes](fresh-seeds.md), which are fixed. |
| `mayBeLost` | A forgotten name excused a lost conflict of format 1. | Only a miscounted one | The same seeds, and a row of `TestVersionMayBeLostOrReturnOnlyWithinTheLimits` |
| `mayFollowItsName`, `TestModel` | A superseded version could be the winner until a scan. | Only if its key was purged, or as a conflict without a name | [Narrowed earlier](test-changes-counts.md); read |
| The defect `unproven-base` | It was removed, since no seed detected it. | It is back. The scripted downloads still reach that base, and the request for the whole context repaired it. The defect now disables that request too. | Seed 1000000000 detects it. The false base alone fails `TestPruneDuringDownloadLosesNoVersionInTheNextMerge`. |
| The scenario `purges` | It passed without any purge. | With `expects_purges`, every node must lose the tombstone of each acknowledged delete within 65 s of convergence. | `purges` passes. A small scenario with a retention of an hour fails. |
| `upgrade_shows_false_conflicts_without_relay` | It was deleted as a limit. | It is back, and its bug is fixed. | Read |

## Right to be weaker

| Test | Change | Why the old one was wrong (read) |
|---|---|---|
| The simulator's `checkOwnWrites` | A destroyed write whose call had failed need not survive. | Only an acknowledged write is promised, and one that the fault destroys cannot survive anyway. |
| Its limits for `Replication.Unreplicated` | 4,096 at all times, not 64 when idle | A pinned view keeps an old list. Convergence still requires that the current one is empty. |
| `drop_staged_fills_disk` | Expects a refusal. | A drop now carries the device's own writes, and success would fill the disk or lose them. The case requires that all 2,400 blocks stay and that writes go on, and its control requires a drop. |
| `TestRebuildWaitsForAPeerWithThePrunedBlocks` | Any ready relay permits a rebuild. | A rebuild used to discard the index, and now keeps it until its values are carried. `TestValuesThatOnlyADamagedIndexHasReachTheFleet` requires every value beside a relay that lacks them. |
| `TestIntactValuesOfARetainedIndexAreCarried` | The index is removed, with a loss report. | What remains fails its checksums. The test requires the exact carriers, their survival of a power loss, and the report. |
| The pauses of 3 s before a wipe, in two cases | They skip the removal of a session's entry. | Without the pause the device awaits a stopped tablet, as the guarantees say. That errs towards waiting, and `TestHolderIsAwaitedUntilItAnswersOrIsNoLongerNeeded` checks it. |
| The scenario checker's block count | It comes from a node without a hole. | A snapshot makes the count of format 1 blocks inexact. Without such a node the check uses the earlier count, so it is never skipped. |
| The two tests of revocations that became limits | A destroyed or unsaved revocation is forgotten. | No byte is left of it. The tests require the report, and that it is not confirmed. |
| The tests of fork marks, adoptions, reissues, kept blocks and the upload barrier, which are most of the over 300 names | Deleted | Their mechanisms are gone. The trailers were read, and not each test. [The census](merge-census.md) maps the known faults among them to today's tests. |

## Still weaker, since the product has the fault

Each has a row in the [known issues](../docs/known-issues.md). Removing the exemption would only repeat that row in CI.

| Test | What it allows | The open fault |
|---|---|---|
| `mayBeLost` | A doubtful write that is older than a purge, or a miscounted conflict behind 16 names | `TestKnownFaultPurgeOfAPrunedSenderRemovesAWriteOfAClone`, `TestKnownFaultFloorRemovesAnEditOfAHiddenClone` |
| `mayReturn` | A deleted value of a forked writer returns after a purge. Its widening after seed 20603 matches the product, which distrusts all of such a writer's counts. | [The miscounted delete](bugs/miscounted-delete-revives-purged-value.md) |
| The checks of the first table | A miscounted block is missing until a verification. | The row on snapshots and reconnections after a clone |
| The simulator's loss report | It may omit miscounted writes, and must report at least one. | The journal keeps only the hash of a run's last block. The lower bound [found a bug](bugs/block-of-clone-hides-destroyed-write.md). This undercount has no row. |
| Its limit for holes | 4,096 entries | `TestKnownFaultRelayHasNoLimitOnHoles`. `TestPruningLimitsTheMemoryOfHoles` bounds a tablet's. |
| The late edit after a purge, and the cloned document | They pass as limits, or are known faults. | `TestEditThatArrivesAfterThePurgeIsTheValueOnEveryNode`, `TestKnownFaultManyEditsOfACloneHideThatOfTheOther` |
| The recovery tests that awaited data without a shared session, and those that now wait for the relay's entry | A wipe before any survivor knows of the session | The first row on wiped devices, which has no test. **The old tests were right about the promise**, and the upload barrier that passed them is gone. |

## Not restored

- The simulator's check of the block count is off on a pruned node with any doubtful block, since neither a fork nor format 1 leaves an exact count.
- Without a relay, the scenario checker excuses a wiped node for each write whose holders were all unreachable. The guarantees also promise a wait if a neighbour in reach knows of that session, and the record does not say what a neighbour knows.
- `pruning-relays` does not set `expects_purges`, since no run with it has finished yet.
- CI omits the large scenarios and the manual cases of `cases/schedule.txt`, among them `wiped_device_reads_backwards`, which takes 5.5 minutes. They must run before a release. The simulator still omits TLS and HTTP, which the quick scenarios use.
