# The status counted a copy on a wiped peer

**Found by** a model tester, together with [the same fault of `--until-current`](until-current-approves-only-copy.md).

**Symptom.** A tablet with the only copy of 37 writes had `unreplicated_blocks` 0 in its status and in the fleet view, after it had been connected to the wiped relay for 10 s.
It could also prune them, and kept no second copy.

**Cause.** A confirmation named no peer, and only rose.

**Fix.** A confirmation names its holder. It is withdrawn when that peer counts fewer blocks or is revoked, and any connected peer that has the blocks takes it over in the same commit.
A revision in the outbox entry orders the withdrawal, so a salvage can still join entries in any order. The stored blocks return to the unreplicated positions, from which
pruning, the second copies, health and the announcements follow. Pruned ones are counted by their sequence numbers.
Peers now send a count of 0 too, and the author keeps asking for its newest confirmed writer. Each withdrawal to 0 makes it ask for the one before.

| Option | Result |
|---|---|
| Count what no connected peer has | Rejected: a tablet that reaches only a lagging relay or a new tablet would report, and copy, writes that another relay holds. |
| Void a confirmation when its peer announces another epoch | Rejected: a rebuild changes the epoch and may lose nothing. The count says what is lost. |
| Correct only the reported count | Rejected: the only copy could still be pruned. |
| The holders in the checkpoint | Rejected: 10de175 refuses a longer checkpoint. They have an index key of their own. |

**Limits.** No design lets a device learn of a wipe without reaching that peer or hearing of its revocation. Writes of a forked writer are not withdrawn.
Those of format 1 or of an evicted writer are withdrawn [with the last entry of the outbox](withdrawal-omits-evicted-writers.md).
A peer of 10de175 sends no count of 0, so its wipe shows only once it has one of the writer's blocks again.

**Cost.** One scan of the links in the withdrawn part of the log. One more `Counts` message for a writer that the peer lacks, and the holder's name in each saved confirmation.
The packs with withdrawn writes are copied whole, which delays checkpoints, and pauses while space is low.
A write counts as unreplicated although a peer out of reach may have it.

**Tests.** `TestWipeOfTheConfirmingPeerMakesWritesUnreplicated`, `TestPrunedWritesOfAWipedRelayAreUnreplicated`, `TestConnectedPeerTakesOverAConfirmationUntilItIsRevoked`,
`TestLagOfAnotherPeerWithdrawsNoConfirmation`, `TestCopiesOfWithdrawnWritesWaitForFreeSpace`, `cases/confirmations/status_trusts_wiped_relay.py`.
