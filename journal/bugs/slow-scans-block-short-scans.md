# Three slow exports blocked every other scan

**Found by** a model tester of the clients. A scan of one key got no response within 60 s.

**Cause.** Open scans pin at most three generations of memtables, and only a reader below 1 KiB/s is evicted.

**Fix.** A scan that finds no lease reads ahead by up to 1 MiB. If it ends there, it closes its view before it yields, and needs no lease.
Evicting the oldest export was rejected, since a client that keeps up must not be evicted. A longer scan still waits for its turn.

**Cost.** A longer scan that must wait reads its first 1 MiB twice.

**Tests.** `TestStalledScansOfOldViewsAreEvicted` and the case `three_slow_scans_block_all_scans`.
