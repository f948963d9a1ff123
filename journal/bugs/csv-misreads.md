# A CSV import misread four kinds of file

**Found by** a model tester.

**Symptom.** Rows that end with CR CR LF kept a CR. A second header with mostly other columns, or a total outside the first column, became a document. A quoted ", " in the header trimmed the cells.

**Cause.** `encoding/csv` removes one CR. A header needed most of the first one's names, and a total the first cell. The padding was counted in the raw line.

**Fix.** CR CR LF is one line end. A row is a header if its key is the name of its column, or if it has that name after a byte order mark. A total is looked for in the key's cells. The padding follows from the positions of the cells.

**Other places.** A later header that shares only the key's name, in another column or letter case and without a byte order mark, has [its own fix](csv-reordered-header-is-a-row.md).

**Cost.** A row whose key equals the name of its column is refused.

**Tests.** `TestCSVReadsAlikeHoweverItWasSaved`, `TestCSVKeepsTheTextOfCells`, `TestCSVErrorsNameTheCause`, `cases/imports/csv_*.py`.
