# Changed tests of state uploads and shared backlog packs

A model reviewer, who had not written the changes, read each changed test. No case changed, and no fix was undone to check these verdicts.

| Test | Change | Verdict |
|---|---|---|
| `internal/download/client_test.go` | The test host has `AwaitCarriedBlocks`, which returns false. | As strict. No expectation changed. |
| `TestPowerLossAfterARebuildDoesNotRestoreADownload` | It names the download directory 0. | As strict: that is the only directory of a tablet. |
| `TestStalledEncoderDelaysOnlyOnePack` | It reads `stalledFor` instead of `isOverdue`. | As strict. Outside a burst, any value above 0 ends the wait, as the flag did. |
| `TestHungBulkStepFreesItsSlot`, `TestHungHoldersDoNotKeepTheBulkSlots` | They pass a nil channel to `runInBulkSlot`. | As strict. A nil channel never skips the step. |
