# A withdrawal omits the checkpointed writes of the second release

**Found by** a model tester of upgrades and backups, with `withdrawal_omits_second_release_writes`.

**Symptom.** After the only relay was destroyed and revoked, `unreplicated_blocks` omitted the writes that it had confirmed under caf0db8.

**Cause.** That release has saved a confirmation as a log position, without the writer or the holder. The upgrade makes no outbox entry for it, so there is nothing to withdraw.

**Not fixed.** No change has been tried. A revocation needs the holder's name, so a confirmed entry alone would not help.
An unconfirmed entry would make every upgraded device report its old writes as unreplicated until it meets a peer.
A fix needs both a confirmed entry for the block before that position, if it is not pruned, and the adoption of the next peer that counts it as its holder.

**Test.** The case is an expected failure.
