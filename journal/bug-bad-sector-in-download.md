# A bad sector in a saved download stopped the catch-up

**Found by** a model tester who read the code. A test confirmed it.

**Cause.** Only a wrong checksum discarded a download. After EIO in a chunk or in the context, each installation read the same sector again, and a node whose peers had pruned had no other way forward.

**Fix.** `classifyReadError` makes such a read `ErrDamaged`, so the download starts again in new files.

**Cost.** A passing read error also repeats the download. It holds only copies of a peer's state, so no write is at risk. No attempt failed.

**Test.** `TestBadSectorInADownloadIsDamage`.
