# After `drop-staged`, a full tablet could not free its kept blocks

**Found by** a model tester of [the fix that leaves kept blocks in place](drop-staged-fills-disk.md).

**How it showed.** A tablet had 100 MiB of own staged overwrites and 10 MiB free. After a drop, the relay returned with every block, and the tablet stayed full. Without the drop it recovered in 13 s.

**Cause.** The last resort of a full disk asked only about staged blocks, and the pass that removes kept packs needs room for blocks.

**Fix.** A full node lists the tips of each kept pack, asks its peers about them, and removes each pack that a peer has merged or whose blocks it has stored again.
It decides for each pack and apart from the staged blocks, so one pack that no peer has does not block the others.

**Rejected without a trial.** Adding the kept tips to the question about the staged ones: a kept block is often the last copy, and would then prevent every drop.

**Cost.** A full node reads its kept packs twice after each drop or snapshot, and after each answer that confirms a tip. It asks about 16,384 tips at a time, and repeats that on a connection after 15 s, doubling up to 10 minutes.
If no peer has any of those, later packs stay. As with staged blocks, the peer then has the only copy until the node fetches it again. No format or protocol changes.

**Tests.** `cases/full_disks/kept_blocks_fill_disk_for_good.py`, `TestFullDiskDropsOnlyKeptBlocksThatAPeerHasMerged`.
