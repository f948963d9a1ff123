# A CSV import refused a cell with the name of the key's column

**Found by** a model reviewer of [the fix for reordered headers](csv-reordered-header-is-a-row.md).

**Symptom.** A clean file with the columns `user,role` was refused, since `ben,user` looked like the header of another file.

**Cause.** One row decided, although such a row can be either.

**Fix.** The row is only a candidate until the end of the file. Below a real header that column has keys, so two adjacent rows with the same cell in it rule the candidate out, with all later rows of its form. A further header ends that search.

**Other places.** A file whose column has no such repeat is still refused, as a very short one may be. Convert it to JSON.

**Cost.** The refusal comes at the end of the file. A later file that has the same key in two different adjacent rows, or that is only a header and precedes another with the key in the same column, reads as rows, as in release 2bb644c.

**Tests.** `csv_import_refuses_cell_with_name_of_key_column`, `TestCSVCellMayHaveTheNameOfTheKeyInAColumnWithRepeats`.
