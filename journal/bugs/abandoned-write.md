# An abandoned write overwrote a newer one

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A `PUT ?after=` whose client had disconnected was saved when the awaited block arrived.

**Cause.** net/http detects a disconnect only after the end of the body, which was read after the wait.

**Fix.** After any wait, each read of the body asks the kernel whether the client has closed the connection.

**Other places.** Reading the body first was rejected, since waiting requests would hold the memory budget. The check also covers batches, patches, imports and waits for a budget. Windows has no such check, and other systems than Linux detect the close only behind the last byte.

**Cost.** One system call per read of such a body. A client that half-closes its connection counts as disconnected.

**Tests.** `TestWriteOfDisconnectedClientIsNotSaved`, `cases/abandoned_writes/canceled_put_overwrites_later_write.py`.
