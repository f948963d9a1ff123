# A member that a patch had removed outlived the retention age

**Found by** a model tester who used the product as an operator.

**Symptom.** The office removed a phone number while a tablet patched the status. The number stayed in every node, without a conflict or `erasure_overdue`.

**Cause.** Each patch stores the whole document, concurrent patches stay live, and an erasure removes only superseded versions.

**Fix.** With a retention age, a node scans its keys sixteen times per age. It sets `erasure_overdue` and logs the key if such versions are older than the age. Any write of the key supersedes them.

**Failed attempt (c92758e8).** Nodes wrote the merge themselves, dated 1 ms after the winner, since a report alone raises an alert for every concurrent patch that no write follows. [That was worse](saved-merge-is-a-concurrent-write.md), and is undone.

**Cost.** A scan of the keys per pass, unless nothing has changed, and that alert. The member is erased only after somebody writes the key.

**Tests.** The case `merged_patch_keeps_removed_member`, `TestRetentionAgeReportsTheReplacedMembersOfConcurrentPatches`.
