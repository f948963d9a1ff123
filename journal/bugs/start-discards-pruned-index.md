# A start discarded a pruned index without proof

**Found by.** Two model testers, of the storage core and of client histories, showed it for a running node. That was fixed by asking the peers for the heads of the holes
([damage](../damage.md)). Reading that fix showed that a start still had the bug.

**Symptom.** A pruned tablet whose start read the damage discarded its index at once. Beside a relay with enough other blocks it became ready, and read backwards.

**Cause.** `Open` rebuilt the index after any damaged read, even of one setting. Afterwards only the mark's block count guarded the reads.

**Fix.** A pruned node with unreadable settings starts as `recovering` and keeps its index. It passes its state on, and rebuilds once its peers have the holes.
An index that cannot be opened is still discarded, since nothing can read it. For that case the file `HOLES` has the heads of the holes, and the node waits
until it has merged them, or has the history of every device.

**Rejected.** The heads in `FLEET`: that file is rewritten every 5 s, and a hole can have thousands of heads.

**Limits.** The file follows a new hole by one step of maintenance. A forked or format 1 head that no lookup can find is left to the count.

**Cost.** One small file write per prune or snapshot. A rebuilt node waits for an absent tablet that has the only copy.

**Tests.** `TestStartKeepsAPrunedIndexWhoseSettingsAreDamaged`, `TestRebuildAtOpenWaitsForTheHeadsOfItsHoles`.

## The same mistake in a running node

A peer that could not look up a pruned format 1 or forked head counted as having it if its block count was high enough. It is now asked for the node's current heads,
which descend from every hole. If it can confirm neither, the damaged index stays. `TestRebuildTakesNoCountAsProofOfPrunedFormat1Blocks` shows it.
