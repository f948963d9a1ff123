# An interrupted import overwrote a later put

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** After Ctrl-C had ended `dagkv import`, the node saved 85,000 more lines, one of them over an acknowledged put.

**Cause.** The CLI closed its connection gracefully, so its kernel kept delivering megabytes of the body, with the FIN behind them.

**Fix.** The Go client sets `SO_LINGER` 0 on the connection of an upload, so a cancel or a kill resets it. The node checks the connection before each commit.

**Other places.** Another client that closes gracefully in mid-import sends nothing that the node could see before those megabytes, unless it has left [the probe](abandoned-import.md) unread. The API's manual tells it to reset the connection.

**Cost.** None.

**Tests.** `TestCanceledImportResetsItsConnection`, `cases/abandoned_writes/interrupted_import_overwrites_later_put.py`.
