# One flipped bit in the format file stopped a node with layers

**Found by** a model reviewer of the fixes for upgrades.

**Symptom.** A relay did not start, and asked the operator to move its own `cuts/` away.

**Cause.** The [check for foreign files](upgrade-deletes-foreign-files.md) recognized the fourth release by the prefix `dagkv store 4.2`, which differs from the current one in one bit.

**Fix.** It compares the whole text, with its checksum.

**Cost.** None.

**Tests.** `TestFlippedRevisionDoesNotMakeLayersForeign`.
