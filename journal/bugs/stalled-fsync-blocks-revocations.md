# A hanging fsync blocked later revocations

**Found by** a model tester. A relay whose fsync hung enforced one revocation, and did not refuse a second revoked tablet within 60 s, in three of three runs.

**Cause.** A link saved a revocation on its receiving goroutine, and every other link waited for the mutex of that save at its next revocation. Certificate renewals had the same mistake.

**Fix.** Links queue one shared save, which runs in its own goroutine, and wait at most 1 s for it. The queue has its own mutex, which is never held during I/O.

**Rejected.** Without any wait, a healthy peer would confirm a revocation before it has saved it.

**Cost.** A peer whose save takes over 1 s confirmed a revocation that was not yet on its disk, which was [a further bug](unsaved-revocation-is-confirmed.md). The node that took it from the operator still saves it before it answers.

**Tests.** `TestStalledSaveDoesNotBlockLinks`, and the case `stalled_fsync_blocks_second_revocation`.
