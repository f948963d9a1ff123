# A relay fetched expired layers again after each reconnection

**Found by** the simulator, in seed 222 of 0ca61064: an idle link carried 111 kB/s.

**Symptom.** A relay with a retention age had pruned past the layers of its upstream. On a link whose connections end after 50 kB, it downloaded and removed the same 800 kB without end.

**Cause.** Only the header of a complete file shows that it has expired. The library remembered such a file only while the upstream announced it, and a relay without a connection has no announcement.

**Fix.** The library keeps the expired files across connections. Beyond 2,048, it keeps only the announced ones.

**Other places.** A restart still fetches each of them once. The first guess, a disk that alternates between low and ample, was wrong: it had 1 GB free.

**Cost.** Up to 2,048 more references in a relay's memory.

**Tests.** `TestExpiredLayerIsNotFetchedAgainAfterAReconnection`. The seed passes on its commit with this fix.
