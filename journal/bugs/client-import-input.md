# client.Import read its input after it had returned

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A resumed import omitted 9,664 lines without an error. With idle input, the call ignored its context.

**Cause.** net/http got the caller's reader. Its write loop outlives an early response, and a canceled call waits for a blocked read.

**Fix.** The client copies through a pipe, which it closes at the response or at the end of the context. It waits for a read in progress, unless the context has ended.

**Other places.** `ImportHistory` shares the code. Other calls send memory.

**Cost.** One copy of the input. With idle input, an early error is returned only when the read returns.

**Tests.** `TestFailedImportStopsReadingItsInput`, `TestImportOfIdleInputEndsWithItsContext`, `cases/imports/client_import_reads_input_after_return.py`, `cases/imports/client_import_ignores_context.py`.
