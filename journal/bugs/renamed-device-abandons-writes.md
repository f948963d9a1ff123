# A renamed device abandoned its writes

**Found by.** A model tester of the storage core.

**Symptom.** A damaged tablet that was enrolled under a new name did not reissue 200 intact writes, and `drop-staged` deleted them.

**Cause.** A block counted as local only if its author was the present name.

**Fix.** It also counts if the outbox has its dot. The reissued block keeps its author.

**Also checked.** Blocks of format 1 have no dot, and are still recognised by name alone.

**Cost.** None.

**Tests.** `TestRenamedDeviceReissuesItsWrites`, `cases/damage/renamed_device_abandons_own_writes.py`.
