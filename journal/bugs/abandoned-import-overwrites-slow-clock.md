# An abandoned import or revert superseded a later write of a slow clock

**Found by** the design of [tickets](../tickets.md).

**Symptom.** A write that was merged after the ticket of an import, and dated before it, was superseded without a conflict.

**Cause.** An import cannot be repeated by its client, so its guard exempted such versions. Otherwise each old edit that replicates would stop it.

**Fix.** The node cannot tell the two apart, and need not: an imported value or delete leaves such a version as a conflict, as if it had replicated a moment later. A revert skips the key as edited.

**Other places.** A line that is a patch without `previous` still replaces such a leaf. A ticket of another node or run has no position, so only its time counts. A write that has asked for a longer grace period is unchanged.

**Cost.** An edit that replicates during an import is a conflict instead of being replaced. Each block with such a key is a pack of its own.

**Tests.** `TestDelayedImportAndRevertKeepALaterWriteOfASlowClock`.
