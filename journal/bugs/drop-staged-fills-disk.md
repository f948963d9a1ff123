# `drop-staged` filled the disk with the blocks that it kept

**Found by** a model tester of [the fix that keeps own writes](drop-staged-loses-own-writes.md).

**How it showed.** With 150 MiB of own staged blocks and 245 MiB free, the drop filled the disk, and writes failed.

**Cause.** The drop copied each kept pack to an unplaced key and rewrote it there, and the sweep then staged it again. The index frees the old copies only in a later compaction.

**Fix.** A kept pack stays under its staged keys, below the restaging cursor. The drop rewrites a pack that also has dropped blocks only if the copy fits.
Otherwise it marks them in the pack's state, and an erasure or a later drop removes their bytes.
A read that overlaps a rewrite compares the state again, since old marks on the new pack would hide kept writes from an export. An erasure had the same race.

**Rejected without a trial.** Refusing the drop without room for a copy: a full disk is a reason to drop.

**Cost.** None in the case: 248 MiB are free afterwards. No key or encoding is new. An earlier release exports a kept pack, and neither merges nor drops it.

**Checked and left.** The automatic drop on a full disk keeps no own block. It needs a connected peer that has merged every staged block, so the node returns to its state before the fetch.
Unreplicated blocks have their orphan files. Kept packs have [their own question](kept-blocks-fill-disk.md).

**Tests.** `cases/full_disks/drop_staged_fills_disk.py`, `TestDropKeepsOwnBlocksUntilTheirParentsMerge`.
