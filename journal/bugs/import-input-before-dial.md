# A refused dial consumed the input of an import

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** An app repeated `client.Import` with the same reader while its node restarted. The call succeeded with 0 of 100 lines.

**Cause.** The fix of [an import that read after its return](client-import-input.md) read 64 KiB of input before a connection existed.

**Fix.** The first read of the request body starts the reading of the input.

**Other places.** `ImportHistory` shares the code.

**Cost.** None.

**Tests.** `TestFailedDialLeavesImportInputUnread`, `cases/imports/client_import_consumes_input_before_dial.py`.
