# Pruning for space trusted the confirmation of a wiped peer

**Found by** a model tester of [the withdrawal of confirmations](status-trusts-wiped-peer.md), from the code. A Go test confirmed it; there is no case on real processes.

**Symptom.** A tablet proposed to prune the only copy of 20 writes.

**Cause.** Pruning may use a confirmation that a full disk could not save, since it has to free the space for it. The position up to which those reach was cached,
and neither a withdrawal nor a revocation lowered it. A confirmation that was never saved could not be withdrawn at all.

**Fix.** `findPrunableEnd` derives the limit at each use, from the outbox, the unsaved confirmations and [the pending withdrawals](full-disk-hides-withdrawal.md).
A lower count or a revocation of its holder drops an unsaved confirmation. Each step of a pruning checks the limit again, since its prefix may have been approved earlier.

**Cost.** A full tablet keeps those blocks until a peer has them again.

**Tests.** `TestUnsavedConfirmationOfAWipedRelayAllowsNoPruning`, `TestWithdrawalTakesEffectOnAFullDisk`.
`TestApprovedPrefixIsPrunedFileByFileWhileSpaceIsLow` had approved a prefix of unreplicated writes, which is now refused. A relay confirms them first.
