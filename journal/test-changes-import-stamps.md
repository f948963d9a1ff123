# Changed tests of the stamps of imports

A model reviewer, who wrote none of these changes, checked each one. No existing case of imports, reverts or abandoned writes has changed.

| Test | Change | Verdict |
|---|---|---|
| `TestStoredForm` | It also expects the stamp `object`, with its exact digest. | The old bytes describe the format without that stamp. As strict: it still compares every byte, and fails on a build that omits the stamp. |
| The tests of stamped plain rows | They were added and removed with that code. | Correct. The earlier tests of `importrows_test.go` are unchanged, and `plain_import_hides_offline_patch` has its former marker. |
| `TestCSVErrorsNameTheCause`, `TestCSVKeepsTheTextOfCells` | They have five more inputs. | Stricter. The other lines differ only in white space. |
