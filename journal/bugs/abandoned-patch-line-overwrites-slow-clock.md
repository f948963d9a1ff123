# A patch line of an abandoned import replaced a later leaf of a slow clock

**Found by** a review of [the fix for values](abandoned-import-overwrites-slow-clock.md).

**Symptom.** A write that was merged after the ticket of an import, and dated before it, lost the leaves of a patch line without a conflict.

**Cause.** The guard keeps whole versions as conflicts, and a patch merges them.

**Fix.** If the key has such a version, a line without `previous` replaces nothing, as if it were concurrent.

**Cost.** The node no longer has the version from before the ticket, so each leaf that the line changes in that key gets a conflict, also one that the late version had not edited.

**Still open.** The ticket is of another node or run, and has no position: a slow clock's later write then equals, byte for byte, an earlier write that the import is meant to replace.

**Tests.** `TestDelayedPatchLineKeepsALaterLeafOfASlowClock`.
