# The salvage of a damaged log discarded own staged and kept blocks

**Found by** a model tester of [the fix for rebuilds](rebuild-still-discards-staged-blocks.md). The previous release has the bug too.

**How it showed.** One bit flipped in an unrelated log record of a wiped tablet. After a restart, `export --staged` was empty, `kept-copy/` was gone, and `status --until-current` passed.

**Cause.** Until a checkpoint, staged and kept packs exist only as mutations in the log. A start cuts the log at its damage, and the salvage reads only merged packs.
The next count of the kept blocks was 0, which removed their second copy.

**Fix.** Before the cut, the store writes `staged-copy/`, as a rebuild does. It takes the own blocks of `kept-copy/` and of the segments from the damaged one on, unless the replayed state has them.
They return as kept packs. A kept pack needs an empty staging area, so they are staged if the replayed state has staged blocks. Only if that fails are those dropped first.

**Rejected without a trial.** The reader for a closed index: a compaction may remove a table under it, and it reads the whole log. Always dropping the staged blocks: peers would send them all again.

**A second bug.** The new test's full disk caused a panic. After a failed creation of the copy for a pack of `kept-copy/`, the visit went on to the log, and wrote to no file. An index that does not open had the same path. The visit now ends at that error.

**Still open.** Kept blocks of other devices past the damage are lost.

**Cost.** A start with a damaged log reads the segments past the damage up to twice more, and fails if the copy does not fit. Blocks that are staged again have no second copy until the next drop.

**Tests.** `cases/damage/log_salvage_discards_kept_blocks.py`, `TestCutOfTheLogKeepsOwnStagedAndKeptBlocks`.
