# A CSV import refused a cell with the name of the key's column

**Found by** a model reviewer of [the fix for reordered headers](csv-reordered-header-is-a-row.md).

**Symptom.** A clean file with the columns `user,role` was refused, since `ben,user` looked like the header of another file.

**Cause.** One row decided, although such a row can be either.

**Fix.** The row is only a candidate until the end of the file. Below a real header that column has keys. So the candidate is a header only if it follows a key with digits, or a cell below it is new in that column. Two rows with the same cell in it rule the candidate out, with all later rows of its form; after a key with digits they must be adjacent. A further header ends that search.

**Other places.** `ana,admin`, `ben,user`, `cleo,guest` is both a clean file and two concatenated ones. It is refused, and the message names `--single-header`, which turns the search off.

The same evidence finds a later header that has the key's name in another letter case, which used to become a row. There a cell with the same length and letter cases is no evidence, so that `ben,ID` and `cleo,TX` stay rows under `id,state`.

**Cost.** The refusal comes at the end of the file, and the search takes up to 131,072 hashes. A later file reads as rows, as in release 2bb644c, if it has one key in two different rows. If the earlier keys have no digits, that also holds for one that is only a header, or whose keys are all earlier cells of that column or codes such as `TX`.

**Tests.** `csv_import_refuses_cell_with_name_of_key_column`, `csv_import_takes_header_in_other_case_for_a_row`, `TestCSVTakesARowForAHeaderOnlyAboveNewKeys`, `TestCSVCellMayHaveTheNameOfTheKeyInAColumnWithRepeats`.
