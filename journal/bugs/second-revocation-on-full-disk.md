# On a full disk, only the first revocation was kept at once

**Found by** a model, by reading, and then reproduced on real processes. A full relay received four revocations in quick succession, and was killed 50 ms after the last. It started with one; with the fix, it starts with four.

**Cause.** After a failed save, links left all further ones to the retry, which runs once a second. That included the write of [the reserve](unsaved-revocation-is-confirmed.md), which still works.

**Fix.** On a failing disk, a link queues a write of the reserve or the marker files alone, and waits for it as for any save.

**Rejected.** A whole save for each frame would encode all revocations each time, up to 65,536. Confirming a reserved revocation: it has one copy, and `fleet revoke` reports that a peer has both. So it stays unconfirmed on purpose.

**Cost.** A link to a node with a failing disk waits for one fsync per frame of revocations, at most 1 s.

**Test.** `TestFullDiskKeepsEachReceivedRevocationAtOnce`.
