# A later purge made a holder remove the values that a tablet had given up

**Found by** a model reviewer of [the fix for datasets with purges](purge-spreads-loss-of-layer-values.md), as its remainder.

**Symptom.** A tablet gave up one page of a layer file, and refilled an empty relay. The dataset then had its first purge, and a returning tablet removed its intact copies of those values.

**Cause.** The relay counted those versions, lacked them, and had collected a later purge. Nothing told that from a purge of their keys.

**Fix.** The tablet records 32 bits of a hash of each such version. A message with those hashes precedes each start or resumption of a snapshot, and the receiver saves them, so they pass on with the state. No collected purge removes a version with such a hash, in either direction.

**Failed attempt.** Sending it only with a new target. The loss changes no head, so the relay resumed the target of its failed requests.

**Rejected.** No purges while a device reports a loss: the report can be acknowledged before the holder returns. A field of the target: release 2bb644c refuses a longer one, while it skips an unknown message. A tombstone as the record: reads would show it as a conflict.

**Left for [a later fix](lost-versions-go-unrecorded.md).** Versions beyond the first 1,024. A holder or a sender of release 2bb644c, and a sender that took its state as layers or has rebuilt its index since, which lack the record. A dataset with purges therefore still gave up no value.

**Cost.** 5 bytes for each lost version before each of those, for good. With purges, one lookup for each version that a count would remove.
A lost version that is restored, deleted and purged can return from a second holder that was away throughout.

**Tests.** `TestCollectedPurgeRemovesNoLostVersion`, `first_purge_spreads_loss_of_layer_values`.
