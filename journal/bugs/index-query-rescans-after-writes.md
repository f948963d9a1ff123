# A long index query scanned all documents for each page

**Found by** a model tester of limits.

**Symptom.** After 5,000 writes, a running query returned 15% of its result in three times its usual CPU time.

**Cause.** The view of a query is fixed, and the index moves on. Each page read all keys that had changed between them, and scanned once those exceeded one list.

**Fix.** The reader keeps the least candidates of the changed keys, up to 1 MiB with a scan slot and 32 KiB without, and extends them by the new blocks only. It reads the changed keys again when it has passed those. Only an index that is far behind, or a pruned log, causes a scan.

**Rejected.** A pinned iterator of the index would keep files that an erasure must remove.

**Cost.** One more page of memory per query.

**Tests.** `cases/documents/index_query_rescans_after_writes.py`. `TestIndexQueryKeepsItsViewWhileTheIndexMovesOn` checks the result.
