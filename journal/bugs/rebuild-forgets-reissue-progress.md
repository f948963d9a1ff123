# A rebuild made an interrupted reissue repeat its pruned writes

**Found by** reading, after [the fix for resumed reissues](resumed-reissue-repeats-pruned-reissues.md), and reproduced with a test of the store.

**Symptom.** A store reissued 512 of 522 writes, failed, pruned those reissues and lost its index. It took the reissues back as state, and one key was edited. The resumed reissue made the old value a conflict of that edit.

**Cause.** Only settings named the reissued originals, and a rebuild discards the settings.

**Fix.** While there are orphans, each checkpoint copies those settings to the file `REISSUES`, and a reissue reads both. A prune makes a checkpoint before it removes a block.
A record counts only if its reissue is merged, so the file need not be atomic with the log, and a stale one omits no write.

**Rejected.** A write of the file before each commit costs one fsync per block for a burst on one key.

**Cost.** About 25 bytes per reissued block, by calculation, which each checkpoint reads until the orphans are removed.

**Open.** Nothing names the originals if an earlier release began the reissue, or if the rebuild finds no file: the disk was full at every checkpoint, the file is damaged, or no checkpoint had followed.
The writes then repeat if their reissues are pruned before the reissue resumes. The state cannot replace the record, since a later version of the key may be a concurrent edit, which must keep the write as its conflict.

**Tests.** `TestResumedReissueSkipsPrunedReissuesAfterARebuild` fails without the fix. `TestKnownFaultReissueWithoutProgressRepeatsPrunedReissues` is expected to fail.
