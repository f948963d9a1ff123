# A revoked relay's key could still purge any value

**Found by** a model's review of the design.

**Symptom.** A tablet sent a purge of a live value that a revoked relay had signed, and a relay removed the key.

**Cause.** The check of the signature ignored revocations. A relay that fails in isolation leaves its last purge only on tablets, whose later writes descend from it.

**Fix.** A node takes such a purge from a tablet only as a block that supersedes none of its live values. A real purge names only tombstones, so those tablets can still upload. A snapshot with such a claim is refused, since it does not say what the purge has removed.

**Cost.** A lookup per purged key. A node that lacks the last purge of a revoked relay cannot take a tablet's state until it has met a relay. If no relay has that purge and a tablet has it only as state, that tablet cannot upload; export its keys.

**What remains.** A node that has not merged the value, or the revocation, accepts the forged block. The relays refuse that block, and so that node's later writes.

**Not fixed:** [a modified device that has lost its write grant](device-without-write-grant-uploads.md).

**Tests.** `TestPurgeOfARevokedRelayRemovesNoValue`, `TestOnlyARelayOfTheFleetSigns`.
