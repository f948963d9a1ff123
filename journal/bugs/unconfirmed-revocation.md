# `fleet revoke` reported a revocation that never left the node

**Found by** a model tester of credentials and access control.

**Symptom.** `fleet revoke --name RELAY --name TABLET --api RELAY` printed both names without a warning, and the tablet kept reading from the other relay.

**Cause.** The relay's own revocation cut it off before the second name arrived. The warning depended on the peers from before the first name, and not on any delivery.

**Fix.** A node sends its own revocation after all others on each link. It asks its peers to send new revocations back, with a summary that lacks their buckets, which released peers answer too. The command sends the node's own name last, and warns unless a peer has confirmed every name.

**Rejected attempts and limits.** Reordering the names in the command is not enough: buckets are sent by number, so on a slow link the node's own name could overtake the others. One peer's confirmation suffices, and that may be a tablet.

**Cost.** `AddRevocation` waits for a round trip, and for 10 s if all connected peers are silent. Each peer returns one bucket. The response has a new field, `confirmed`.

**Tests.** `TestOwnRevocationIsSentLast`, `TestRevocationIsConfirmedOnlyByPeer`, `cases/credentials/revocation_after_own_name_is_lost.py`.
