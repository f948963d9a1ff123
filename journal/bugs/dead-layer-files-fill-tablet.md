# A tablet kept one dead state for each absence

**Found by** a model tester of the operator's tools, with real processes.

**Symptom.** After six absences with batched imports, a tablet had 140 MiB instead of the documented 42 MiB. All layer files but one were dead.

**Cause.** A collection waited for as many blocks as half the versions, and one block can replace many.

**Fix.** It also starts once the files have grown by half the size that they and the index had after the last one.

**Other places.** Each start still resets the daily collection. The new rule bounds the files without it.

**Cost.** A collection after each such growth, which is a pass over the keys.

**Tests.** `dead_layer_files_fill_tablet`, `TestReplacedLayerFilesAreCollectedAfterFewBlocks`.
