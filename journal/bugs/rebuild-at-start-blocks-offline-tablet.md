# A rebuild at the start blocked an offline tablet

**Found by.** A model tester of the storage core.

**Symptom.** After one flipped bit in the index's catalog, a tablet had all of its 1,002 blocks, and refused every call until a peer connected.

**Cause.** Only a running node's rebuild compared the heads before and after. A start had lost both the heads and the ready state with the index.

**Fix.** `FLEET` says whether the node was ready. Before the discard, the start replays the segments, which finds the log's end and tells damage from a torn write.
The node stays ready if the rebuild reaches that end, the watermark and the heads of `HOLES`, and leaves no orphan. If the index could be opened, equal heads are the proof.

**Rejected.** The watermark alone, which trails the log by 2 s.

**Limits.** One of several relays still recovers, since it needs their device table. So does a node whose rebuild was interrupted.

**Cost.** One replay before a rebuild at the start, and one byte in `FLEET`.

**Tests.** `TestStartWithoutAnIndexIsReadyOnlyWithTheWholeLogOfAReadyNode`, `TestStartRebuildsAnIndexWhoseSettingsAreDamaged`, `cases/damage/startup_rebuild_blocks_offline_tablet.py`.
