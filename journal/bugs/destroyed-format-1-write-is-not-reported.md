# The loss of a last format 1 write was not reported

**Found by** a model tester's fuzzer of upgrades and damage.

**Symptom.** A tablet of fbfa372 wrote offline and was upgraded. Every copy of its last write was then damaged, and its index removed. It became `current` without the write, with `lost_blocks` 0.

**Cause.** The outbox names blocks by dot. All format 1 blocks share one entry of writer 0 without a block ID, which a salvage skips.

**Fix.** A start saves the ID of the last unconfirmed one in `LASTWRITE1`. If a later start finds that block neither merged nor among the orphans, the node reports one lost block once it has caught up with its relays.
While the node has that file and orphans, it also counts at least one unreplicated write.

**Rejected,** by reasoning: the ID in the entry of writer 0. That entry's confirmation is a log position, which a rebuild discards, and earlier releases read the same file.

**Limits.** The count is a lower bound, and follows readiness by up to one step of maintenance. Damage before the first start of this release is not noticed, nor is it if the disk was full at every start.
A write that returned only inside a snapshot [was reported falsely](delivered-format-1-write-is-reported-lost.md).

**Cost.** A file of 20 bytes and one lookup a second until a peer confirms the write.

**Test.** `cases/upgrades/destroyed_format_1_write_is_not_reported.py`.
