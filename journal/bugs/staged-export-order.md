# The export of staged writes was in their order of arrival

**Found by** a model tester of the operator's tools. One block of a lost tablet never arrived, and a later one arrived after its descendants.
The import of `dagkv export --staged` left "assigned" instead of "done", and revived a deleted key.

**Cause.** `StagedWrites` yielded the staged packs by number. An import applies its lines in order, and ignores their versions.

**Fix.** The writes ascend by version, which puts each after those that it supersedes, and the winner of concurrent ones last. The sort holds windows of 2 MiB,
and remembers the range of versions of each pack, so a pass reads only the packs of its window.

**Rejected.** An order of whole packs does not exist, since a pack can have blocks from both sides of another. A map from each key to its last version grows with the staging area.

**Cost.** The export reads each pack about three times, and more often if the versions of many packs interleave. Its first line follows one whole pass.

**Tests.** `TestStagedWritesAscendByVersion`, `cases/damage/staged_export_is_out_of_order.py`.
