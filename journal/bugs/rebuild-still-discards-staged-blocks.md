# A rebuild discarded staged and kept blocks on a full disk, with orphans, or if the index did not open

**Found by** the author of [the first fix](rebuild-discards-kept-blocks.md), as its limits. A reading of the code added the kept blocks of other devices.

**How it showed.** After the rebuild, `export --staged` was empty. Only kept blocks on a full disk were reported as lost.

**Cause.** The copy needed an open index, skipped the packs that did not fit, skipped all staged packs if any orphan existed, and took only own blocks.

**Fix.**

- No pack is skipped for space. The copy may use `index/RESERVE`, and a failed copy fails the rebuild. A running node checks the room first, so it keeps serving and exporting while it waits.
- An index that does not open is read from its intact table blocks and from the mutations in the log. So is an open one after a failed read.
- `kept-copy/` has a second copy of up to about 4 MiB of own kept blocks. Small packs share a table block with the keys that a start reads, so the damage that prevents a start destroys them too.
- Orphans are left out by their IDs, and all kept blocks are copied.

**Rejected without a trial.** Retaining the whole index: it frees no space on a full disk, lacks the packs that are only in the log, and does not help if the damage is in the pack.

**A wrong guess.** Any table's instance of a pack seemed good enough. A test showed that an older one revives dropped blocks, so the shortest counts.

**Still open.** Damage to the pack itself destroys staged blocks, the kept ones of other devices, and own kept ones without a second copy. An index that does not open yields only own blocks.

**Cost.** A rebuild waits for space where it used to discard the blocks, and a start fails if their copy does not fit. A running node reads its staged packs once more for each check, and a start without an index reads the log once more.
Each start and each change of the kept blocks rewrites the second copy. Damage that hides a drop can bring its blocks back.

**Tests.** `cases/full_disks/full_disk_rebuild_discards_staged_blocks.py`, and those in `internal/store/stagedcopy_test.go`.
