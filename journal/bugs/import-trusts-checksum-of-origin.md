# An import skipped a changed row with the CRC-32 of the origin

**Found by** a model tester.

**Symptom.** A patched document kept the serial "plumless" after an import of "buckeroo", which succeeded.

**Cause.** An equal checksum passed for an equal object.

**Fix.** The row must also have the members of the origin, and the same value in each leaf that no patch has replaced.

**Other places.** A document keeps no trace of a replaced leaf. So a row that has an equal CRC-32 and differs only in patched leaves needed [a further stamp](import-skips-patched-cell-with-equal-crc.md). A longer checksum was rejected: nodes of two releases would give one value two origins, and their patches would not merge. The origin's block is not at hand on a pruned node.

**Cost.** Two further parses of a row that equals the origin.

**Tests.** `TestUnpatchedLeavesIdentifyTheOrigin`, `cases/imports/import_skips_changed_row_with_equal_crc.py`.
