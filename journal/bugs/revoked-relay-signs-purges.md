# A revoked relay's key could still purge any value

**Found by** a model's review of the design.

**Symptom.** A tablet sent a purge of a live value that a revoked relay had signed, and a relay removed the key.

**Cause.** The check of the signature ignored revocations. A relay that fails in isolation leaves its last purge only on tablets, whose later writes descend from it.

**Fix.** A node takes such a purge from a tablet only as a block that supersedes none of its live values. A real purge names only tombstones, so those tablets can still upload. A snapshot with such a claim is refused, since it does not say what the purge has removed.

**Cost.** A lookup per purged key. A node that lacks the last purge of a revoked relay cannot take a tablet's state until it has met a relay. If no relay has that purge and a tablet has it only as state, that tablet cannot upload; export its keys.

**What remains.** A node that has not merged the value, or the revocation, accepts the forged block. The relays refuse that block, and so that node's later writes.

**Not fixed: a modified device that has lost its write grant** uploads until `fleet grant --force`. Its blocks equal those of an honest tablet that wrote them offline before it learnt of the grant, and those are acknowledged writes.
A limit at the tips of its first contact was examined and not built. Each relay and tablet would need that record durably, or else every new peer is a first contact.
It would also strand an honest device's later carriers and join blocks, which a rebuild or a clone writes without a client.

**Tests.** `TestPurgeOfARevokedRelayRemovesNoValue`, `TestOnlyARelayOfTheFleetSigns`.
