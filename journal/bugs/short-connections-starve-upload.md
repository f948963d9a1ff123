# Connections of under 2 s uploaded nothing to a healthy relay

**Found by** a model tester who tried to break [the wait for the tree](cut-upload-reaches-two-relays.md).

**Symptom.** A tablet had offered 40 writes to a relay with a full disk, and its links were cut every 1.5 s. Forty connections to its other relay uploaded no block.

**Cause.** Both bounds of that wait started again with each connection.

**Fix.** The first wait for some writes is kept across connections, and all waits for them end 4 s after it began.

**Cost.** A tree that delivers later than that causes one more copy of those writes.

**Tests.** `TestWaitForTheTreeEndsOverShortConnections`, `cases/transfers/short_connections_starve_upload.py`.
