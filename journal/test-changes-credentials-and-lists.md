# Changed tests of credentials, lists and the simulator

These verdicts come from a model reviewer that had not written the changes. "Undone" means that the test was run without that part of the product.

| Commit | Change | Verdict |
|---|---|---|
| acd1ffab | Two tests of the repair keep the modification time of the credentials file. | The old tests were wrong for damage by the disk, which changes no time. Their inputs and assertions remain. They no longer cover a program that writes zeros over the file, which is now refused. They missed [two faults of that commit](bugs/damaged-enrolment-revives-old-ca.md). |
| acd1ffab | `TestDestroyedEnrolmentIsNotReplacedByItsPredecessor` replaces an expected failure. | Stricter. It fails with the fix undone. |
| b6fabc6c | `intact_replaced_index_is_removed` waits for a confirmation before the wipe. | As strict. Only the set-up changes, and it still requires that the index has the only copy. It passed one run; the earlier failure was not reproduced. |
| eb4f54b6 | `TestHistoryImportLimitsHeads` bounds the heads during the import. | Stricter. With the limit undone it fails with 36,864 heads. |
| 87b4cbab | `TestEncodingsAreUnchanged` is regenerated for `Hello` and `LostVersions`. | As strict. Their sample values shift, since they derive from the count of fields. All 49 frames of 2bb644c and all 54 of 4028846b decode, and encode to the same bytes. A lost hash may now have 64 bits; no release has that message. |
| f756ce6f | `TestEditThatArrivesAfterThePurgeIsTheValueOnEveryNode` is an expected failure. | As strict. A tombstone above the edit fails in `ExpectFailure`, so the edit alone is still the only accepted state. |
| f756ce6f | `TestTabletReportsRevocationsThatAreDestroyedInEveryCopy` is an expected failure. | As strict. All earlier assertions precede the skip. |
| 55a22140 | The simulator's exemptions cover only miscounted blocks. | Stricter, by reading: those are a subset of the doubtful blocks. |
| 125d62d6 | A scripted seed replaces seeds 435 and 5537. | As strict for their defect: seed 500000000 detects `drop-packs-during-gap` as a violation of I7. |

The reviewer then changed one test itself, for its own fix. `TestUnreadableCredentialsLoadOnlyFromACopyWithTheirTime` refuses a later copy, which its predecessor accepted, and requires the repair for an equal time.

The reviewer's own change, `TestUnreadableCredentialsLoadOnlyFromACopyWithTheirTime`, had a second reader. It refuses all that its predecessor did, and a later copy too.
