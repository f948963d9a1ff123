# The daily import stopped at the same row on every retry

**Found by** a model tester.

**Symptom.** `import --previous` stopped at a new row whose key had been patched, or at a member with a higher rank, and saved no later row.

**Cause.** A row that the earlier file lacks had no previous value, and a leaf counted as concurrent only if its value differed. Any refusal ended the import.

**Fix.** Such a row gets the previous value `{}`, and a changed leaf that has a higher rank becomes a conflict; outside an import it is still refused. The CLI sends `skip_refused`, with which the node reports each row that the state of its key refuses, saves the others, and then fails. Without that parameter it stops, as is promised.

**Other places.** As a plain patch, a new row would have the origin 0, and a repeated import would compete with the edits made since. So the node puts it if the key has no value, and skips it if it is the origin.

**Cost.** A script that resumed `dagkv import` after a refused line now repeats saved lines. A new row is merged into an existing value, which it used to replace.

**Tests.** `TestImportReportsTheLinesThatItSkips`, `TestNewRowIsAPutUnlessItsKeyHasAValue`, `TestChangedRowIsAConflictOfAHigherRank`, `cases/imports/import_previous_stops_at_*.py`.
