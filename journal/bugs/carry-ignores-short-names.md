# A rebuild left a version as a conflict that a layer had superseded

**Found by** the first form of `TestRetiredStoreReadsBasesFromItsLog`.

**Symptom.** The successor had merged a part of the blocks that a layer had stood in for, and no peer had the rest. After the carry, their versions stayed as conflicts below the right values.

**Cause.** A carrier superseded only the versions of which the retired index had full names. A layer has short ones.

**Fix.** As in a merge, a short name supersedes a version that the retired index counts and has no entry for.

**Failed attempt.** Reading one value of each count. The tables of a closed index have no order, so it takes the greatest.

**Still open.** A version below the floor of its key. A merge removes one on a count, but only after checks for a fork that need a peer or the hashes of the blocks.
A carrier would give it a name on every node, so a false count would destroy a clone's write for good.

**Cost.** The carry holds the retired context in memory, 32 bytes for each writer.

**Tests.** `TestCarrySupersedesACountedVersionByItsShortName`. `TestKnownFaultCarryLeavesAVersionBelowAFloor` shows the remainder.
