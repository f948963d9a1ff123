# In a read outage a tablet answered 404 for its own writes, and reported `current`

**Found by.** A model tester of the storage fixes, on ext4 over a block device that returns EIO.

**Symptom.** `status --until-current` approved the wipe of a tablet whose 200 writes no relay had.

**Cause.** The [cached probe](read-outage-deletes-writes.md) let a rebuild finish with the whole log in `unreadable/`. EIO on `OUTBOX`
counted as an empty outbox, so nothing named the missing writes.

**Fix.** The uncached probe prevents that rebuild. A rebuild also inherits the outbox that the previous store has in memory. At a start,
an unreadable `OUTBOX` together with an unreadable log file is reported as a loss.

**Cost.** That report may be a false alarm, if the unreadable part held no unreplicated write.

**Tests.** `TestLateSalvageReissuesWritesThatWereReportedAsLost`, `TestUnreadableLogAndOutboxAreReportedAtAStart`,
`cases/confirmations/read_outage_hides_unreplicated_writes.py`.
