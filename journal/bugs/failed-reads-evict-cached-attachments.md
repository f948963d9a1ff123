# Failed reads evicted cached attachments

**Found by** a model tester of datasets.

**Symptom.** Six reads of large files that an offline tablet lacked emptied its cache.

**Cause.** A read made room before it knew of a sender, and its empty partial file counted with its full size afterwards.

**Fix.** A file enters the cache once it has bytes, and an empty partial file is removed. On a low disk, where no download can start, a read evicts only after a peer has confirmed the file.

**Other places.** A start also removes the empty partial files that earlier releases have left.

**Cost.** One more round trip for a read on a low disk.

**Tests.** `failed_reads_evict_cached_attachments`.
