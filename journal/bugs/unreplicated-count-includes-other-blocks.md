# `unreplicated_blocks` counted other devices' blocks

**Found by** a model tester, as a lead: the count fell by 112 for 56 confirmed writes.

**Symptom.** A node that received blocks between over 4,096 unconfirmed writes, as from a relay with a full disk, reported up to twice their number.

**Cause.** Past 4,096 ranges of log positions the oldest two are joined, with the blocks between them, and the count was the ranges' length.

**Fix.** The unconfirmed sequence numbers of the outbox limit the count. Blocks of earlier store formats have none, so the ranges still count while one of those is unconfirmed.

**A wrong guess.** The lead suspected that another device's block in a joined range confirms writes. It cannot: a confirmation is a count of one writer of the outbox, and the ranges are derived from it.

**Cost.** One pass over the outbox per count.

**Test.** `TestJoinedRangesCountOnlyLocalWrites`.
