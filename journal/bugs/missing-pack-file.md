# A missing pack file was never restored

**Found by.** A model tester of the storage core.

**Symptom.** Unreplicated writes stayed stored once after their pack file had disappeared, and `verify` passed.

**Cause.** The reader used the copy, and wrote it back only into an existing file.

**Fix.** It creates the file again if the index still refers to it.

**Also checked.** A file that a checkpoint or a prune has removed is not created again.

**Cost.** None.

**Tests.** `TestMissingPackFileIsRestoredFromItsCopy`, `cases/readiness/missing_pack_is_never_restored.py`.
