# A withdrawal omits the checkpointed writes of the second release

**Found by** a model tester of upgrades and backups, with `withdrawal_omits_second_release_writes`.

**Symptom.** After the only relay was destroyed and revoked, `unreplicated_blocks` omitted the writes that it had confirmed under caf0db8.

**Cause.** That release has saved a confirmation as a log position, without the writer or the holder. The upgrade makes no outbox entry for it, so there is nothing to withdraw.

**Fix.** A ready node reads the block before that position, and gives its writer a confirmed entry. The next peer that counts a confirmed writer becomes the holder of its
confirmations without one, and of those of the earlier writers. That also lets a revocation withdraw the confirmations of 10de175.
The writers of the earlier runs follow [like evicted ones](withdrawal-omits-evicted-writers.md).
Each start had also applied the saved position again, which would have ended the protection of withdrawn writes. A checkpoint with an outbox now overrides it.

| Option | Verdict, by reasoning |
|---|---|
| An unconfirmed entry | Every upgraded device would report its old writes as unreplicated until it meets a peer, and a rebuild would reissue them. |
| An entry for every writer, from a scan at the first start | A start must not scan the history. |
| The entry also after the restore of a backup of that release | Its writer may have continued, so a pruned peer's count would mark a false fork. Such a node gets no entry. |

**Limits.** Without that entry, as when the block is pruned or of format 1, the old writes are withdrawn only together with a later write.
A revocation withdraws nothing before a peer has become the holder.

**Cost.** One read and one commit after the upgrade, and one commit per adopted entry. A disk image of the second release now counts as a fork under the same conditions as one of this release.

**Tests.** `cases/upgrades/withdrawal_omits_second_release_writes.py`, `cases/confirmations/withdrawal_omits_earlier_runs.py`, `TestRevocationWithdrawsAdoptedConfirmations`.
