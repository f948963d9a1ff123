# A UTF-16 import replaced unpaired surrogates

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** Two keys became one, and the import reported both.

**Cause.** The decoder substitutes U+FFFD.

**Fix.** Only valid UTF-16 reaches it. The rest fails at its line.

**Other places.** Batches, patches and the CLI share `DecodeText`.

**Cost.** A second pass over UTF-16 input.

**Tests.** `TestImportRefusesUnpairedSurrogate`, `cases/imports/utf16_import_replaces_unpaired_surrogates.py`.
