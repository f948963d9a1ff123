# A revert drops later additions, and so does repeating it

**Found by** a model tester who used the product as an operator.

**Symptom.** A stock of 100 was set to 10 by mistake, and a technician used 2. The revert left 100. On a relay that reverted its own writes, a second run turned 97 into 100.

**Cause.** A total names the value to which it adds. After the revert had removed that value, the total was a conflict. The second run selected the write of the first, which is such a value.

**Fix.** The reversion records the base that each undone value had replaced, and counts the totals that lead to the visible base. A revert's version has a stamp with the reverted author, and no revert of that author selects it.
A plain value has no stamps, so it is `unchanged` if the selected winner equals the target, also beside conflicts.

**Other places.** The random histories of documents now require that each repeated revert writes nothing.

**Cost.** About 50 bytes in the version of a reverted document. An addition that is concurrent with the revert is still a conflict, as with any other set.
A plain value cannot carry the stamp: a relay that reverts its own writes with a `--since` between them and its first revert undoes that revert.

**Tests.** `cases/reverts/revert_drops_additions_after_import.py`, `repeated_revert_drops_additions.py`, `RunRevertHistory`, `TestRepeatedRevertOfOwnWritesAddsNoVersionBesideAConflict`.
