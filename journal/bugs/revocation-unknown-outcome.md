# A revocation without a response was reported as refused

**Found by** a model, while it fixed [the import that hung on an idle pipe](import-idle-pipe.md).

**Symptom.** After a lost connection, `dagkv fleet revoke` said that the node did not accept the revocation, which it may have spread.

**Cause.** Every error had that message.

**Fix.** Without a response, the command says that the node may have accepted it.

**Other places.** Writes and imports already said so.

**Cost.** None.

**Tests.** `TestRevocationWithoutResponseIsReportedAsUnknown`.
