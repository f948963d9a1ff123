# A scan that had queued for 5 s could no longer be evicted

**Found by** a model reviewer who read how a scan opens. A unit test shows it, and no run of the real system has.

**Symptom.** If that scan's client then stalled, it would keep one of a tablet's three memtables for as long as it liked, and a long scan would wait for it.

**Cause.** A scan that has waited for a memtable holds that lease while it queues for the memory of its index blocks, which took up to 6.5 s under 600 live queries.
The lease counted as stalled meanwhile. Its revocation evicted a group without members, and a pool revokes a lease only once.

**Fix.** The lease counts as stalled only once the scan has joined its group.

**Other places.** The lease of the index blocks keeps its revocation in a flag until the first read.

**Cost.** None.

**Tests.** `TestScanGroupIsRevokedOnlyOnceItHasAMember`.
