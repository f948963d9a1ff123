# An eviction broke a keep-alive connection, or did nothing

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** After an upload that was evicted at its last byte, each read on that connection got 503. A stalled revert was never evicted, and blocked backups.

**Cause.** The read deadline canceled the connection's context. The write deadline was set only for GET.

**Fix.** The response to an evicted request closes its connection. An eviction aborts any response that has started.

**Other places.** All pools share `exchange.evict`.

**Cost.** A new connection after an eviction.

**Tests.** `TestEvictionEndsTheConnectionOfAPost`, `cases/abandoned_writes/eviction_cancels_keepalive_connection.py`, `cases/reverts/stalled_revert_blocks_backup.py`.
