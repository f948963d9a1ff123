# A full disk hid a withdrawn confirmation

**Found by** a model tester of [the withdrawal of confirmations](status-trusts-wiped-peer.md).

**Symptom.** With 0 free bytes, a tablet had `unreplicated_blocks` 0 while it uploaded the only copy of 38 writes to a wiped relay, and also after an offline restart with free space.

**Cause.** A withdrawal took effect only through a commit to the log. The counts that refuted the confirmation waited in memory, where neither the status nor pruning read them.

**Fix.** `applyRefutations` derives the outbox after the pending withdrawals, without a read. The status, the announcements, the requests for counts and pruning use it.
A revocation enters as a count of 0. If the commit fails, maintenance overwrites the file `REFUTED` with those counts. Each start allocates that file, and loads it.

**Rejected.** A withdrawn entry in `LASTWRITE` would outrank the log's confirmation even after the relay has received the writes again. A refutation ends with the relay's next count.

**Limits.** A restart forgets an uncommitted withdrawal, until the device reaches that peer again, if it precedes the next step of maintenance, or if the disk refuses both the overwrite and [the removal](restart-forgets-unsaved-withdrawal.md).
That needs a full file system that copies on write, or a disk that was already full when a start first tried to allocate the file.

**Cost.** A file of 2 KiB, and its fsync whenever the counts change on a full disk. Until the commit, another peer takes a confirmation over only if it has all blocks of that writer.

**Tests.** `TestWithdrawalTakesEffectOnAFullDisk`, `cases/full_disks/full_disk_hides_withdrawn_confirmation.py`.
