# Changed tests of backups, inventories and the history import

These verdicts come from a model reviewer that had not written the changes. "Undone" means that the test was run without that part of the product.

| Commit | Change | Verdict |
|---|---|---|
| bd8571d4 | Deletes `TestKnownFaultDamagedNodeWithoutAPeerRefusesBackups`. | The old test was wrong: a backup must fail with unrepaired damage. Its replacement requires that, and fails with the key's name undone. Its case had only large values, and missed [an omission](bugs/incomplete-export-omits-intact-values.md). |
| d84791f2 | `TestHistoryImportLimitsHeads` expects the whole import. | The new expectation is right, but the test was looser. It counted the heads after the final join, and passed with the limit undone. It now samples them during the import: 20,480 with the limit, and 36,864 without. |
| 94ccedd5 | `TestBackupOmitsOnlyADatasetThatIsGivenUp` requires `Backup` to fail. | Stricter. It fails if a dataset is omitted without being named. |
| 94ccedd5 | `replaceStolenRelay` removes the surviving relay's statements. | As strict: only so does the genesis still come from the tablet. `TestReplacedRelayLearnsTheGenesisAfterANewAuthority` fails with the use of inventories undone, and a new test has the earlier set-up. |
| fe12e56f | Regenerates the sample of `Answer`. | As strict. By the diff, only the sample's request ID and the appended field 9 differ. A relay and a tablet of the fourth release synced with nodes that use that field. |
