# A CSV import took a later header for a row

**Found by** a model reviewer of [the fix for other headers](csv-misreads.md).

**Symptom.** Two concatenated files shared only the key's column, in another position or letter case. The second header became a document, and the rows below it got the first file's names.

**Cause.** One cell with the key's name was too little evidence, since `ID,Idaho` is a row.

**Fix.** Digits add evidence. A row that has the key's name, and no digit in its key, is a header if the previous key has a digit, or if the name is exact and no cell starts with a digit.

**Other places.** If the keys have no digits and the name has another letter case, the line is still a row: it equals `ben,ID` under the header `id,state`.

**Cost.** A real row of that form, such as `ana,id`, is refused [unless its column has repeats](csv-cell-with-name-of-key-is-refused.md). Convert such a file to JSON.

**Tests.** `TestCSVErrorsNameTheCause`, `TestCSVKeepsTheTextOfCells`, `csv_import_takes_reordered_header_for_a_row`.
