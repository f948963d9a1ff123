# Each ended WebSocket leaked memory

**Found by** a model tester of credentials and access control.

**Symptom.** A tablet kept 25 kB per `wss://` connection, and a relay 10 kB, also per request without credentials.

**Cause.** Only the TCP socket was closed. A `websocket.Conn` has a finalizer and points to itself, so it is collected only after its own close.

**Fix.** `Conn` owns the WebSocket, and every path closes the `Conn`.

**Cost.** None.

**Tests.** `TestClosedWebSocketsAreCollected`, `cases/memory/websocket_reconnects_leak_memory.py`.
