# An import over many conflicts failed on every retry

**Found by** a model tester, as a lead that a Go test confirmed.

**Symptom.** An import or a datastore batch of 1,000 keys with 133 live versions each failed with `ErrTooLarge`.

**Cause.** One block supersedes at most 131,072 versions, and both choose their own blocks.

**Fix.** The first block has all operations, and supersedes their winners and as many other versions as fit. Further blocks repeat the operations that left some.

**Other places.** Splitting the batch was rejected, since a datastore batch is atomic and the count of an import is exact. `Apply` returns one block and its versions, so it still refuses such a batch, which its caller can split.

**Cost.** The change feed shows those operations more than once, and a peer shows the remaining conflicts until it has the last block.

**Tests.** `TestImportSupersedesMoreVersionsThanOneBlockHolds`, `TestBatchOverManyConflictsCommitsInItsFirstBlock`.
