# A prune during a download gave the next state merge a false base

**Found by** a tester with real processes, on caf0db8. A tablet wrote and pruned during a snapshot download. Its next state merge, from another relay, erased an acknowledged write on every node.

**Cause.** Installed versions have the `Stamp` of their hole as their position, which is the log's end at the start of the installation. A prune during the download can end after that.
`ReadPrefix` returned the pruned prefix as a base, so a peer that had only the tablet's writes seemed to have merged all installed versions.

`CompareLog`, which was added later for hidden forks, hid the fault: the block counts contradict such a base. That needs exact counts. With an inflated count at the sender,
the merge still took the installed versions for superseded. In the regression test it then marks a false fork and fails, since the sender has no later version of one key.

**Fix.** `ReadPrefix` returns the pruned prefix only if `IsUsablePrefixEnd` holds. That function now examines every hole and not only the next one,
since `AbandonRepair` can put a hole between the `Stamp` and the start of a later one. That second case was found by reading, and has no test of its own.

**Other places read.** `Prune`, `CollectMarkers`, `AbandonRepair` and `readExactPrefix` already call `IsUsablePrefixEnd`. The sender's `excludeHole` removes the `Stamp` from a base.
`BaseEnd` has two other sources, the opaque prefix and the whole log, which are confirmed by their heads. A position below `BaseEnd` still stands for "an ancestor of the confirmed heads".
To decide each version by its dot alone would need the whole context in every snapshot.

**Failed attempt.** A model that only wrote and pruned during downloads found nothing in 96 seeds, even without the comparison of counts. The search for a base stops at the first unconfirmed write,
and steps back by 256 positions, so the model also needs confirmations and long holes.

**Cost.** Such a download has an empty base, and requests the whole context, as it did after the comparison of counts. No format or protocol changes.

**Tests.** `TestPruneDuringDownloadLosesNoVersionInTheNextMerge` fails without the fix for an inflated count. With the comparison of counts disabled, `TestModelWithPrunesDuringDownloads`
fails 12 of 48 seeds without the fix and none with it. With that comparison it passes either way.
[A later review](state-merge-without-proof.md) added that step to the simulator, and closed three more paths.
