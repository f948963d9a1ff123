# A revert skips keys whose history it cannot decide (open)

**Found by** the models that fixed [raised times](revert-selects-raised-times-of-earlier-releases.md) and [purges](revert-depends-on-purges.md) in reverts, as the costs of those fixes.

In each case two histories leave the node with the same operations, and in one of them a write by the revert would be wrong. So it skips the key, and reports that.

## A write 1 ms after its predecessor is `ambiguous`

**Cause.** An earlier release whose clock was up to 60 s before `--since` wrote the same block.

**Tried.** Selecting such blocks. The key is then reverted, but `TestRevertSkipsAWriteWhoseTimeMayBeRaised` fails: writes that may precede `--since` are undone.

**Rejected, not built.** A bit for the release in the writer. It helps only future blocks, and [reissues](revert-undoes-reissued-write.md) of earlier blocks would need writers without it, or else be undone.
The writer's hour as a lower bound of the clock: it decides only a `--since` in the last minute before that hour.

**Test.** `TestKnownFaultRevertSkipsAWriteOneMillisecondAfterItsPredecessor`.

## A purged delete is `edited` after another revert

**Cause.** Without the purge, a revert would have kept the tombstone as a conflict, and an ordinary put would have superseded it. After the purge neither names it, so both write the same operation.

**Rejected, not built.** Taking a write that repeats an earlier value for a revert: a technician's deliberate put would then be overridden.
Marking a revert by also superseding the version that it restores: a revert that deletes may have none, and the second revert would still have to repeat the first to know whether it kept the tombstone.

**Test.** `TestKnownFaultRevertSkipsAPurgedDeleteAfterAnotherRevert`.

## Every key is `pruned` after a pruned purge

**Cause.** The hole may have a value of the key, a selected delete and its purge. No later block names them, and a hole has no keys, authors or times.

**Tried.** Walking the key's stored history without that check. `TestRevertIsIndependentOfPurges` then fails for 2 of 6 seeds: the revert deletes keys that it had to restore.

**Rejected, not built.** The tombstone retention as a bound on the time of a purged delete: a fast clock, a usual reason for a revert, breaks it.
Saving the authors and times of a hole when pruning: that needs a new stored field, and does not cover existing holes or those of a snapshot.

**Test.** `TestKnownFaultRevertSkipsEveryKeyAfterAPrunedPurge`.
