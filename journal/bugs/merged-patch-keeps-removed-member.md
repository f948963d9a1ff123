# A member that a patch had removed outlived the retention age

**Found by** a model tester who used the product as an operator.

**Symptom.** The office removed a phone number while a tablet patched the status. The number stayed in every node, without a conflict or `erasure_overdue`.

**Cause.** Each patch stores the whole document, concurrent patches stay live, and an erasure removes only superseded versions.

**Fix.** With a retention age, a node scans its keys sixteen times per age, and supersedes such versions by their merge. Whole conflicts stay. The merge is dated 1 ms after the winner, so it defeats no offline put. A tablet waits one pass for a relay. Equal merges of several nodes cause no further write.

**Rejected.** Only reporting it would raise an alert for every concurrent patch.

**Cost.** A scan of the keys per pass, unless nothing has changed, and one write per such document, which watches, feeds and conditions see.

**Still open.** A merge over 1 MiB cannot be written, and a read-only tablet depends on its relays. Both log a warning, and set no `erasure_overdue`.

**Tests.** The case `merged_patch_keeps_removed_member`, `TestRetentionAgeSupersedesConcurrentPatchesByTheirMerge`.
