# A delayed patch line replaced a slow clock's edit behind a third write

**Found by** a model reviewer of [the first fix](abandoned-patch-line-overwrites-slow-clock.md).

**Symptom.** An edit merged after the ticket of an import, and was dated before it. Another patch of the key followed. The import's line then replaced that edit without a conflict.

**Cause.** The import looked only at the live versions.

**Fix.** It follows the superseded versions back to the ticket. If one is backdated, the key's lines replace no leaf that is older than the ticket.

**Other places.** It compares the time of the block, since a slow clock's version is raised above the one that it supersedes. An earlier line of the same import could be the third write too, so the import remembers the key.
A version whose block is missing, or more than 256 of them, count as backdated.

**Cost.** One pack read for each version of the key since the ticket or the import's last line. Keys that nobody else has written cost nothing.

**Tests.** `delayed_patch_line_drops_superseded_slow_edit`, `TestDelayedPatchLineKeepsASupersededLeafOfASlowClock`.
