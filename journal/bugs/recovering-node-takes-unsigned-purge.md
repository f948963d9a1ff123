# A joining or recovering node took any purge from a tablet

**Found by** a model's review of the design.

**Symptom.** A modified tablet sent an unsigned purge of a live value to a wiped relay. The key vanished there, and then on the other relay, which trusts every purge from a relay.

**Cause.** A node that was not ready verified no purge, since the history may have unsigned ones of the third release or of a previous CA.

**Fix.** It needs that exception only if no relay can supply the history. So it now refuses such a purge while it knows a relay that has not shown itself to be not ready, and while it is still trying seeds that may be relays.

**Cost.** A signature check per purge from a tablet. In a fleet with such old purges, a new tablet that knew a relay waited for it, which [was a bug](retired-relay-stops-new-tablet.md). If all relays are replaced under new names, revoke the old ones, and start one first.

**What remains.** If no relay is ready, a true and a forged state are the same bytes. Any tablet's state can omit keys until the next verification, or add versions, as its blocks could.
"Take state only from a relay" was rejected without being built: a recovery needs the state of a pruned holder, and a new tablet must be able to join at a site without a relay.

**Tests.** `TestRecoveringNodeTakesNoUnprovenPurgeBesideARelay`, `TestWipedRelaysTakeAnUnprovenPurgeFromATablet`.
