# A revert starts a new document, so late patches win or lose whole

**Found by** a model tester who used the product as an operator.

**Symptom.** An offline patch of a bad import brought the whole import back after its revert. An offline completion of an order whose delete was reverted stayed a conflict, and the order was open again.

**Cause.** A restored object without stamps was written as a new put, whose origin matched no late patch.

**Fix.** A restored object always has stamps. It keeps its origin, unless a selected object of another origin is the winner. It is then written as a patch of that object, in which the leaves that are equal keep their dots.
A version has one origin, so a late patch of the earlier object is a whole conflict. The stamp of the revert names that origin, and a repeated revert does the key again with that patch.

Reads of a put return its exact bytes, so the stamp has them if they are not compact JSON. An import takes such a version for a put, or else the corrected file would be refused as hiding patches.

**Rejected.** One version for each origin serves both kinds of patch, but leaves a conflict on each key of a reverted import. Merging two origins at each read would show other values than 2bb644c does.

**Other places.** A concurrent put that a revert makes the winner had lost its origin in the same way.

**Cost.** `raw`, `versions` and `history` show stamps on a restored object, which doubles in size if it is not compact. 2bb644c reads it without its whitespace, and imports over it only with `--previous` or `--overwrite`.
The revert of 20,000 imported objects took 1.3 s of CPU time in place of 0.6 s, in one run.
A late patch of a patched document had merged with the revert of a put at once, and now needs the second run.

**Later.** [A merge across origins](late-patch-of-other-origin-after-revert.md) has replaced the rebase.

**Tests.** `cases/reverts/offline_patch_brings_back_reverted_import.py`, `revert_hides_offline_completion.py`, `RunRevertHistory`, `TestRevertRestoresTheBytesOfAnObjectAndAcceptsANewImport`.
