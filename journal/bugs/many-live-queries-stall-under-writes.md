# 600 live queries stopped updating under writes

**Found by** a model tester of the clients.

**Symptom.** A tablet with 600 live queries of two documents each received 250 writes/s. All of them lacked a document that the tablet had had for 60 s, and a scan of an empty prefix took as long. 300 queries lagged by 0.25 s.

**Cause.** A longer queue for the memory of scans made each round dearer in two ways, and that lengthened the queue.

- A scan opened its view with a small lease, and then queued for the full one. The index moved on meanwhile, so the round read every key that had changed since its view.
- A round listed every key that had changed since the last round, and without a limit it also read each, however small its result was.

**Fix.** A scan that must wait closes its view, and opens another once it has the lease. It keeps that lease until its first read, which has the first page of the index.
A round whose changed keys or blocks exceed its result by 64 reads the result from the index instead, if the index has at least half of those blocks.

**Other places.** A pass over all documents now ends once the index has reached its view. Otherwise each of 600 queries would finish its own pass after an installation of layers.
A result of several pages still reads, once, the keys that change between its first page and its last.

**Cost.** Under contention a scan opens its view twice. A full round reads unchanged documents, about as many as the changed keys that it skips.

**Not done.** The queries of an index do not share their reads, and short scans have no share of their own, so a scan waits for about two turns of the queue.

**Tests.** `many_live_queries_stall_under_writes` now takes 0.5 s for the queries and 0.4 s for the slowest scan, on three cores of a busy machine. With 600 distinct conditions and no limit it took 1.0 and 1.4 s, and with keys of 1 kB 5.0 and 6.5 s (one run each).
`TestQueuedScanOpensItsViewAfterTheWait`, `TestBacklogDoesNotRaiseTheCostOfARound` and `TestPassOverAllDocumentsEndsOnceTheIndexIsBuilt` need no load.
