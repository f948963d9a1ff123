# Changed tests of forwarding, reverts and imports

A model reviewer, who wrote none of these changes, checked each one. No case of these topics has changed.

| Test | Change | Verdict |
|---|---|---|
| `TestForwardCopiesAttachments` | It expects the key of a pending attachment to be present, and its content unavailable. | The old expectation was the stall of a forwarder. As strict: it still requires the error and the later copy, and fails on a build that copies no content. |
| `TestRevertIsIndependentOfPurges` | It compares values without their stamps. | The old comparison was wrong, since a revert now draws a writer. It still compares the exact bytes of each live version, and the outcomes. That verdict rests on reading. |
| `TestStagedWritesAscendByVersion`, `TestWritesAboveALostBlockCanBeRescued` | They also expect `Record.Staged`. | Stricter. Both fail on a build that omits the superseded versions. |
| `TestComparisonKeepsOnlyChanges` | A new document has the previous value `{}`. | As strict. It fails on a build without that rule. |
| `TestEveryConditionIsEncoded` | `Staged` is listed as no condition. | Correct. The new seed of `FuzzDecodeOperation` requires that it survives the encoding. |
| `TestMembersFollowJSONPointers` | It has repeated nested names. | Stricter. |
| The model fleet of `internal/document` | Every second patch has `IsNewEdit`. | Wider, with the same checks: imports and forms now differ in that field. |
| `TestEachEditIsVisibleReportedOrReplaced` | It requires that a repeated revert writes nothing. Its new histories of reverts fell from 60 to 36, without a trailer. | Stricter than before. The omitted seeds hide no failure: all 60 pass. |
