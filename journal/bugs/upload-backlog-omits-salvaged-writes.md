# The fleet view omitted the salvaged writes of a pruned node

**Found** as a limit of the fix for `cases/confirmations/pruned_rebuild_hides_unreplicated.py`, a model tester's case.

**Symptom.** A pruned tablet had rebuilt its index with the only copy of a write. Until the write's ancestors had returned, `unreplicated_bytes` and the fleet view showed none.

**Cause.** Only the node's own `unreplicated_blocks` added the writes without a log position.

**Fix.** The upload backlog adds them too, and an announcement has their count in a field of its own, which a relay adds to its report of the device.
A higher count in the existing field was rejected, by reasoning: peers subtract it from the merged count, schedule fetches by it, and ignore it once they have merged the announced heads.

**Cost.** One optional field of `Announce`. A relay of an earlier release ignores it. `unreplicated_bytes` is -1 meanwhile.

**Test.** `TestUploadBacklogIncludesSalvagedWrites`.
