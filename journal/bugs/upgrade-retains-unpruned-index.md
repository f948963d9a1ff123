# An upgrade retained the damaged index of an unpruned node, which then did not start

**Found by** a model tester of [the protection of an earlier release's index](first-start-deletes-pruned-index.md).

**Symptom.** A tablet of the second release had its whole log, 10 MB of free space and one flipped bit in its catalog. Each start of this release failed with "no space left on device", and did not say what used the space.

**Cause.** The start retained every index that no start had loaded, since it could not tell whether that index had holes. The rebuild then had no room for the new one.

**Fix.** `index.IntactIterator` reads the intact blocks of the tables without a catalog. The start removes the index if all of this holds:

- The log has an intact record for every position from 0 to its end. That excludes a prune, a released file and a destroyed block.
- No readable entry shows a hole: no `ah` key, no installed version, and no version or copied value from the log's end on.
- The tables of the `a` keys, or those of the state, are all readable. Each of the two shows a snapshot that no block follows.

A start that fails for lack of space names each `index.retained-N`.

**Rejected.** The gapless log alone, as before, since it misses that snapshot. The `ah` key alone, since its table is the one whose damage usually prevents a start.

**Cost.** That one start reads the log and the state's tables once more. With damage to both kinds of table, to a table's footer or to the log, the index is still retained.

**Tests.** `TestIndexOfAnEarlierReleaseIsRemovedOnlyIfItsLogHasEveryValue`, `TestIntactIteratorSkipsOnlyDamagedBlocks`, `TestFullDiskErrorOfAStartNamesTheRetainedIndex`, `cases/upgrades/upgrade_retains_unpruned_index.py`.
