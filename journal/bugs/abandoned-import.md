# An import that was abandoned during its wait overwrote a later write

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** An import of 1 MB waited for `after` or for a slot, and its client closed the connection. Its first lines were saved over a write of 3 s later.

**Cause.** The FIN was queued in the client's kernel behind the part of the body that exceeded the receive window.

**Fix.** Before it reads the body, the node sends the first byte of its response, which a closed socket answers with a reset. On Linux it waits for the acknowledgement or the reset while over 8 KiB are unread.

**Other places.** An interim response was rejected as the probe, since not every client and proxy accepts one that it did not ask for. Imports were run with the early byte through curl, Node.js, Python, Go and nginx. Other writes commit only after their last byte.

**Cost.** Up to one round trip and one delayed acknowledgement per import.

**Tests.** `TestAbandonedImportWithUnsentBodyIsNotSaved`, `TestProbedImportGetsAnIntactResponse`, `cases/abandoned_writes/abandoned_import_overwrites_later_write.py`.
