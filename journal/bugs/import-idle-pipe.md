# A failed import hung on an idle pipe

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** `producer | dagkv import` reported an invalid line or a killed node only when the producer wrote again.

**Cause.** `client.Import` waited for its read of the input. After a lost connection, net/http also waited for its read of the body.

**Fix.** `Import` closes an input that is an `*io.PipeReader`, and the CLI passes every input as one. The client's connection ends the body when net/http closes it.

**Other places.** `import --format car` had the same fault. `restore`, `batch`, `put` and revocations read their input on the calling goroutine, or before the request. A timeout on the wait was rejected, since a slow read of a file would again consume input after the return.

**Cost.** With another kind of idle reader, or a replaced transport, the call still waits for the read or for its context.

**Tests.** `TestRefusedImportOfIdlePipeReturns`, `TestImportOfIdlePipeEndsWithItsConnection`, `cases/imports/failed_import_hangs_on_idle_pipe.py`.
