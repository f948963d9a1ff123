# Changes to the tests of repeated rows

These verdicts come from a model reviewer that had not written the changes.

| Commit | Change | Verdict |
|---|---|---|
| b68362ba | `TestRepeatedRowKeepsALaterEdit` expects one block and one conflict for a repeated row, and no block for a further repeat. | The old test was wrong: it required a silent skip, which loses a change that has recurred. The new one requires the same values, with exact counts, so it is as strict. |
| b68362ba | `TestRowIsAppliedAgainOnceAllItsLeavesHaveTheirPreviousValues` expects the same for a row with one leaf set back. | The same. |

Both fail on the count of blocks if the skip is put back, and on the value if the repeated row may win. No existing case of documents, imports, reverts or feeds was changed with them.
