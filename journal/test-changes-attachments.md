# Changed tests of attachments

Checked by a model reviewer who wrote none of these changes, except where it says so.

| Test | Change | Verdict |
|---|---|---|
| `TestDamagedAttachmentsAreReportedAndRepaired` | Damages both copies of the pinned file | As strict. It fails if a damaged pin without a reference is not discarded. `TestPinnedAttachmentSurvivesTheLossOfOneCopy` has the other situation. |
| `TestRetentionSurvivesARestartAndRestartsWithAWrite` | Builds its marks with `makeMark` | As strict. It fails if a restart drops the running time of a mark. |
| `TestRelayReportsDamagedAndLostAttachmentsUntilTheirKeysAreDeleted` | Adds its pending file after a first scan | As strict. It fails if a backup ignores damage. |
| `TestInventoryKeepsTheTimeOfAnAbsenceAndSkipsDamagedEntries` | Its inventory has the marker of a scan | As strict. It fails without the limit of 3 days. But it passed without the checksum of the entries, before and after that change, so the reviewer added an entry with a damaged state. |
| internal/wire/testdata/messages.txt | `AttachmentQuery` has field 6 | Only that message has changed. `fourth_release_syncs_with_current` passes. |
| `damaged_photo_blocks_leaving` | None | Had become looser. The tablet repaired the one damaged copy, so the case passed with the download of a leaving dataset removed, and its set-up raced with that repair. |

The reviewer changed that case to damage each copy, with the same limits and assertions. It then fails without that download, and has passed 20 of 20 runs with it.
The reviewer also replaced the two calls of `Service.ListMissing` in tests when it removed that method. These changes of its own have had no second check.
