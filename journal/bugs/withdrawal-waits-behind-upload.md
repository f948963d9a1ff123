# The announcement of a withdrawal waited behind the upload

**Found by** a model tester of [the withdrawal of confirmations](status-trusts-wiped-peer.md).

**Symptom.** A tablet uploaded the only copy of its writes to a wiped relay at 5 kB/s. After 20 s the fleet view still had `unreplicated_blocks` 0, and kept that when the tablet left.
`cases/confirmations/status_trusts_wiped_relay.py` failed in 5 of 8 parallel runs.

**Cause.** The tablet answered the relay's fetch at once. It withdrew the confirmation only after the relay's count, a step of maintenance and an fsync, and announced that up to a second later.

**Fix.** A withdrawal [takes effect when the count arrives](full-disk-hides-withdrawal.md), and is announced at once.
The fetch of the relay that holds the newest confirmation waits for its count of that writer. After a count of 0, the same applies to the writer before.

**Rejected.** The relay cannot count the writes itself: the announced heads need not include the tablet's last write.

**Cost.** The first upload of a connection to that relay waits for one `Counts` message, and after a wipe for one round trip per withdrawn writer.
A wiped relay of 10de175 sends no count of 0, so the wait ends after 5 s and a round trip. A later withdrawal is announced behind the upload.

**The simulator.** With the new timing, seed 51 failed its readiness check. A relay's disk was replaced 2 ms after an empty tablet had connected, and the check required
three writes of that relay which no node had any longer. It now omits such blocks, but only from the history of a contact whose disk has been replaced since.

**Tests.** `TestWithdrawalIsAnnouncedBeforeTheUpload`, `cases/confirmations/withdrawal_waits_behind_upload.py`.
