# The purge of a retired relay stopped a returning tablet

**Found by** a model reviewer of the check of [revoked relays' purges](revoked-relay-signs-purges.md), which had caused it.

**Symptom.** The relay that had signed the last purge was revoked. A tablet that lacked that purge returned at a site without an uplink, and refused its gateway's state.

**Cause.** The claim of the purge kept the revoked signature until another relay purged, which may never happen.

**Fix.** A relay signs such a claim with its own key, since a later purge of its own would cover it just the same. A tablet that has the claim asks a relay for that signature.
The signed message does not name the signer, so the fourth release accepts the new signature too.

An empty purge block was rejected. A proof needs an operation, which every feed would show.

**Other places.** Unsigned claims, and those of an earlier CA, are left alone. No signature has ever vouched for them in this fleet.

**What remains.** A gateway that has met no upgraded relay since it learned of the revocation has only the revoked signature. A stolen key would produce the same bytes, and the returning tablet has values to lose.

**Cost.** One predicate and one optional field, which the fourth release refuses and skips. In a dataset with purges, a relay verifies its claim five times a second, and a tablet every 5 s.

**Tests.** `retired_relay_stops_returning_tablet`, `TestTabletGetsANewSignatureForThePurgeOfARevokedRelay`. `TestKnownFaultPurgeOfARevokedRelayNeedsAnotherRelay` is expected to fail.
