# One damaged table made a start delete a pruned node's whole index

**Found by** a model tester who tried to break [the refusal at a read error](unreadable-catalog-discards-pruned-index.md). The other paths below were found by reading.

**Symptom.** One bit flipped in a table of a sole, pruned relay. Its start removed every table, including the intact one with the only copy of a confirmed write.

**Cause.** `DiscardIndex` removed any index, and each caller had to know whether that was safe. These did not:

- A start after a failed checksum, or on a tablet after any failure.
- `dagkv.Open`, if the store had opened and the replica had not.
- A start after a kill between the first hole and the write of `HOLES`, which a node that is not ready never wrote.
- A rebuild after a full disk had removed a log file without committing its hole.
- Two running nodes with damaged indexes, each of which took the other for its proof.

**Fix.** The store writes the heads of the holes to `index/HEADS` before it commits a hole or removes a block. On a full disk it leaves the file empty, which means unknown heads.
`DiscardIndex` renames an index with that file to `index.retained-N`. The replica removes it when peers confirm the heads, which does not wait for the download, so the snapshot gets the space.
A relay refuses to start instead, so that its index and log still match if the fault passes.

**Rejected.** `HOLES` as the proof: it lags a prune, and it outlives the index that it describes. Removal once the node is ready again: the documented disk size has no room for a third copy of the state.

**Not fixed.** [Only an export](retained-values-are-not-salvaged.md) reads the values of a retained index: without the checkpoint and the context, the intact versions are not the merge of a gap-free history.
An index of an earlier release [was protected later](first-start-deletes-pruned-index.md). A running node removes a confirmed index at once if space is low, or if a head is forked or of format 1.
A node without holes whose log and index are both damaged still rebuilds without a proof for the damaged blocks.

**Cost.** Four more fsyncs per new hole, under the commit lock. A relay with holes needs an operator after damage that its start reads, also if its peers have everything.
A tablet's rebuild at a start no longer frees the space of the old index first. A retained index makes an erasure overdue.

**Tests.** `TestRelayDoesNotDiscardADamagedIndexWithHoles`, `TestTabletRetainsADamagedIndexUntilItsHeadsAreConfirmed`, `TestIndexWithUnsavedHeadsIsNeverConfirmed`,
`TestRebuildRetainsAPrunedIndexUntilASecondConfirmation`, `TestRetainedIndexIsRemovedOnceAPeerHasItsHoles`, `cases/damage/damaged_table_discards_pruned_index.py`.
`TestKnownFaultValuesOfARetainedIndexAreNotSalvaged` is an expected failure.
