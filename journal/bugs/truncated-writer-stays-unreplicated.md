# A delivered write stayed unreplicated after a reported loss

**Found by** a model tester of the storage core.

**Symptom.** A relay received write N, and the link failed before the confirmation. Damage on the tablet then destroyed write N+1 and an ancestor of N. After the recovery, `unreplicated_blocks` stayed 1 until a restart.

**Cause.** The relay's count arrived while N was an orphan, so the tablet could not verify it. The report of the loss ended the writer at N. No later block changed the count, and the tablet did not request it again.

**Fix.** If giving up lost blocks has changed the outbox, the node requests the counts of all peers again, as it does after a withdrawal.

**Rejected,** by reasoning: a retry after each count that cannot be verified. It would poll for as long as an orphan waits for its ancestor.

**Cost.** One request and one answer per connection after such a change.

**Test.** `cases/confirmations/truncated_writer_stays_unreplicated.py`.
