# Changed tests of the merge across origins

A model reviewer, who wrote none of these changes, checked each one.

| Test | Change | Verdict |
|---|---|---|
| `TestRebasedDocumentKeepsItsValueAgainstALatePatch` | It tested the removed `Rebase`. `TestLatePatchOfAnUndonePutChangesOnlyItsLeaves` and `TestLatePatchOfAnUndonePutReplacesTheRestoredLeaves` replace it. | Looser in one point: the undone document was fixed, where the old test drew it. The reviewer has added a drawn one, which passes. They fail without the merge across origins, without the undone edits, and without the removal of restored leaves. They pass if `transferEdits` keeps the leaves of the undone put, which the merge then drops. |
| `RunRevertHistory` | It requires the final value before the second revert after every late patch. | Stricter. |
