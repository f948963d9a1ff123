# Queries without an index blocked every scan

**Found by** a model tester of the clients.

**Symptom.** A tablet with 600,000 orders and eight live queries returned by layers. A scan of one key under another prefix then took 6 to 9 s.

**Cause.** Until the index has been swept, each query reads all documents for its first match. A scan could give up its lease of index blocks only between two records, so a few such passes held the whole pool.

**Fix.** A read returns after 64 keys without a result, and is repeated. In between, the scan gives up a lease that the pool has revoked, and queues for a new one.

**Other places.** A plain scan or a scan of conflicts that omits many keys in a row now takes the same steps. The read of the changed keys of up to 4,096 blocks is still one step.

**Cost.** A pass that competes for the pool seeks again after each time slice.

**Tests.** `live_queries_block_scans_after_layers`, whose slowest scan took 0.9 s.
