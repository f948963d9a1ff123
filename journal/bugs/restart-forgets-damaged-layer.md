# A restart forgot that a layer file was damaged

**Found by** a model tester of the core.

**Symptom.** After `verify` and a restart the tablet was `current` with 0 `damaged_blocks`, and repaired nothing. Offline again, about 70 orders gave 500.

**Cause.** The mark was only in memory.

**Fix.** The numbers of the damaged files are a setting, which is saved with the damage of the log.

**Other places.** The position of the scrub of the layer files was not saved either, so a restart skipped the rest of its pass. It is now saved with the end of the log's pass, and every 60 steps. No test covers that.

**Cost.** One small commit for each change.

**Tests.** `TestLayerDamageSurvivesARestartAndCanBeAbandoned`, `cases/damage/restart_forgets_damaged_layer.py`.
