# A joining or recovering node took any purge from a tablet

**Found by** a model's review of the design.

**Symptom.** A modified tablet sent an unsigned purge of a live value to a wiped relay. The key vanished there, and then on the other relay, which trusts every purge from a relay.

**Cause.** A node that was not ready verified no purge, since the history may have unsigned ones of the third release or of a previous CA.

**Fix.** It needs that exception only if no relay can supply the history. So it now refuses such a purge while it knows a relay that has not shown itself to be not ready, and while it is still trying seeds that may be relays.

**Cost.** A signature check per purge from a tablet. In a fleet with such old purges, a new tablet that knew a relay waited for it, which [was a bug](retired-relay-stops-new-tablet.md). If all relays are replaced under new names, revoke the old ones, and start one first.

**What remains.** If no relay is ready, a true and a forged state are the same bytes. Any tablet's state can omit keys until the next verification, or add versions, as its blocks could.
"Take state only from a relay" was rejected without being built: a recovery needs the state of a pruned holder, and a new tablet must be able to join at a site without a relay.

## No wait can tell

In one execution a relay of the third release has purged a key without a signature, and all relays are then lost for good. In the other, a modified tablet has written that purge in the relay's name, and all relays are lost too.
The joining node receives the same state from that tablet in both. It must take it in the first, since no other copy of the dataset exists.
That pair needs a dataset that can have a purge without a valid signature: one of the third release, or of a previous CA. In any other, a node could tell if its credentials or the descriptor said so, under the CA's signature.
Nothing records that today, and it is left to try.

While a relay is only absent, a wait would tell. That [was built](retired-relay-stops-new-tablet.md) for new tablets, and withdrawn, since no absent relay may stop a new device.

**Tests.** `TestKnownFaultNodeWithoutAReadyRelayTakesAForgedPurge` is expected to fail. `TestRecoveringNodeTakesNoUnprovenPurgeBesideARelay`, `TestWipedRelaysTakeAnUnprovenPurgeFromATablet`.
