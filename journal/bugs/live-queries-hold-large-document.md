# Live queries each held a large document while they waited

**Found by** a model tester of limits.

**Symptom.** 250 live queries and one document of 1 MB killed a tablet.

**Cause.** A query read its copy before it asked for a stream lease.

**Fix.** A round that has read 32 KiB of values takes the lease. If none is free it drops what it has read, waits without a view, and starts again.

**Other places.** `WatchIndex` in Go and `mobile` has no such budget. Nothing evicts their consumers, so a paused one would stop the others.

**Cost.** A round that has waited reads again, and in full if it had sent events.

**Tests.** `cases/memory/live_queries_of_large_document_exceed_memory.py`.
