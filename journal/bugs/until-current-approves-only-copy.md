# `--until-current` approved the wipe of the only copy

**Found by** model testers of access control, of the fleet, of the clients' histories and of the operator's tools.

**Symptom.** The command succeeded at once while the only connected peer still lacked the data, and the wipe lost up to 100 of 100 acknowledged writes.

**Cause.** It tested only the saved confirmations. Those name no peer, so they outlive the peer's wipe, restore or revocation, and they cover only the node's own writes.

**Fix.** Once the node is current, `syncer.CopyCheck` records its heads and asks the connected peers whether they have merged them. It needs the answer of an unrevoked peer
of the same lineage whose session is still open, and of a relay if one is connected. An equal digest replaces the list of heads, but not the answer, since the connection may be half open.
The query does not wait at the peer, where it would replace the waiting query that confirms a write. Released peers answer it too.

**Rejected.** Lowering the saved confirmations when the connected peers lack the blocks: a standby that lags would make pruning and the second copies follow it, and other devices' writes would still not count.

**Cost.** One more round trip, and up to a second if the peer is still merging. A tablet whose connected relays all have full disks waits for them.

**Tests.** `TestWaitUntilCurrentIgnoresConfirmationOfAbsentPeer`, `TestCopyCheckNeedsAnswerOfConnectedRelay`, `TestCopyCheckCoversEveryHead`, and the six `cases/until_current_*.py`.
