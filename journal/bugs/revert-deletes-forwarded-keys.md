# A revert deletes or misrestores forwarded keys

**Found by** two model testers, of the datasets and of the operator's tools.

**Symptom.** After the split of a fleet, a revert in the new dataset deleted 20 of 20 orders that the device had only edited, or also undid another author's edit. It exited with 0.

**Cause.** A forwarder copies only live versions, and its carrier named only the versions that the destination had. The revert took that list for the predecessors of the write.

**Fix.** A carrier without an origin dot says that the predecessors are unknown, which also covers what 2bb644c has forwarded. A key whose result depends on them is `pruned`, and the command names the remedy:
revert in the source, and forward again. A forwarded document can also contain selected patches under another author's version. So it is `pruned` while it has an edit since `--since` whose writer has no unselected version here.

**Rejected.** A mark for carriers whose list is exact would need a field that 2bb644c refuses, or a false version in every feed line. Reading the source's history would restore references whose content the destination lacks,
and would give its values to a token that is limited to the destination.

**Other places.** The history of a key marks a forwarded version as truncated. Chains of selected writes end at one. Versions that a carrier names and the dataset has never had do not count as pruned.

**Cost.** A forwarded write is skipped even if its predecessor was forwarded too. So is a carried write of the first release, whose carrier looks the same.
A key that has a selected patch only inside another author's version cannot be listed. If a block since `--since` is forwarded, the revert scans the other documents, and ends with an error at one with such edits, whoever has made them.

**Tests.** `cases/reverts/revert_deletes_forwarded_orders.py`, `revert_undoes_other_edits_of_forwarded_key.py`, `TestRevertSkipsForwardedWritesUntilTheSourceHasRevertedThem`, `TestRevertRestoresAForwardedVersionWhoseAncestorsStayInTheSource`.
