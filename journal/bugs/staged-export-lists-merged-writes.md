# The export of staged writes listed merged ones

**Found by** a model tester of the clients.

**How it showed.** After `finish-upgrade` and the adoption of a relay's exact state, a tablet had `staged_blocks` 0 and exported 6,644 merged writes. An import would have overwritten newer values. It also counted 6,762 blocks of 6,761.

**Cause.** The first snapshot's sender could not say whether its state had the staged format 1 blocks, so they became unplaced. A later download asked its sender only about staged blocks.

**Fix.** A download also asks about the unplaced format 1 blocks, and the installation marks the contained ones as merged. It discards a negative answer, since an earlier hole may have that block.

**Cost.** On a node with a legacy horizon, each target of a download takes one index lookup per pack that was ever staged, and the questions about unplaced blocks, within the existing limit of 131,072 answers. No format or protocol changes.

**What remains.**

- Without a later snapshot from a sender that knows those blocks, the export still lists those that [no live version proves merged](staged-export-lists-ancestors-of-live-writes.md). Asking a peer outside a download was rejected without a trial:
  it may merge a block between its announcement and its answer, and a false mark would lose that write.
- The count that was too high has [its own entry](finish-upgrade-counts-a-block-twice.md).

**Tests.** `TestLaterSnapshotRemovesTheUnplacedBlocksThatItContains`, `cases/staged_export_lists_merged_writes.py`.
