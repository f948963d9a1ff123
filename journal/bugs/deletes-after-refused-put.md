# An import saved the deletes after a refused put

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** On a full disk, an import of 1,000 renames reported that nothing was saved, and deleted all old keys. Another error named a line 4,000 past the saved ones.

**Cause.** `Store.Write` treated each block of a call separately, and a full disk accepts deletes. The HTTP error had the line of the parser, which reads ahead.

**Fix.** A failed write fails the later writes of its call. The server keeps the lines of the last 40,000 operations, and names the first unsaved one. A commit error takes precedence over a later input error.

**Other places.** Only the import passes several blocks to one call. Writes of other callers in the same group commit are unaffected.

**Cost.** Up to 320 kB of line numbers per import.

**Tests.** `TestRefusedWriteFailsTheLaterWritesOfItsCall`, `TestImportErrorNamesTheFirstUnsavedLine`, `cases/imports/import_deletes_after_refused_line.py`, `cases/imports/import_error_names_unsaved_line.py`.
