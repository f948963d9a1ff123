# A resumed reissue repeated the writes whose reissues were pruned

**Found by.** A model tester of the storage core.

**Symptom.** The disk of a damaged tablet filled up during its reissue, and it was killed. A relay then edited 100 reissued orders.
After the reissue had resumed, all 100 had the superseded value as a conflict. Without edits, some keys that were written in bursts had two live versions.

**Cause.** A resumed reissue looked for its earlier blocks in the log, which the full disk had made the tablet prune.
The fallback needs a live version with the original's digest. An edit removes that version. The digest also has the block's time,
which a pruned version with a raised time does not show, so the next write of that key did not supersede it.

**Fix.** The commit of each pack of reissues adds a setting with the hash and the time of each original. A later pass, also one of a late salvage,
skips those originals and takes the block times from there. It ignores a setting whose pack is not merged. `RemoveOrphans` deletes the settings.

**Rejected.** The last reissued dot of each writer is smaller, but would skip a block that was unreadable in the first pass, and format 1 blocks have no dot.
Keeping the reissues from pruning would not cover a snapshot, and would keep the disk full.

**Cost.** About 25 bytes in the log and the index and one more hash per reissued block, by calculation.

**Limit.** The settings are absent if an earlier release began the reissue, and a second rebuild of the index [can lose them](rebuild-forgets-reissue-progress.md). The log is then the only evidence, as before.

**Tests.** `TestResumedReissueSkipsPrunedReissues`, `TestResumedReissueSupersedesAPrunedReissueWithARaisedTime`. The script that found the bug depends on when the node prunes, so it is not among the cases.
