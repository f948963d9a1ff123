# A write of a fifth writer failed on a full disk and took effect

**Found by** the model that fixed [the same fault of a first write](first-deletion-fails-on-full-disk.md), as a limit of that fix.

**Symptom.** With four unconfirmed writers in one run and no free byte, a write of a further writer returned `ErrStorage`, and was visible.

**Cause.** `LASTWRITE` has a sector for each unconfirmed writer, and grew only after the commit.

**Fix.** The store allocates the sector before the commit, and refuses the write if it cannot.

**Rejected.** Overwriting the sector of another unconfirmed writer would hide the loss of its last writes.

**Cost.** One more fsync for each added sector. Such a disk refuses deletions too, until it has a free block, a peer confirms a writer, or the node restarts.

**Test.** `TestWriteWithoutSpaceForItsLastWriteSectorIsNotSaved`.
