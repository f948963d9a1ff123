# Leaving a dataset removed files from a running backup

**Found by** a model tester of the operator's tools.

**Symptom.** The backup succeeded with a valid checksum, and had no revocations or statements, or an empty store for the dataset.

**Cause.** The erasure removed the links. The archive listed each directory only when it reached it, and took a missing one for empty.

**Fix.** The files are listed within the call that links them, for which an erasure waits. A missing one fails the backup. Statements, revocations and the loss report stay in memory.

**Cost.** A backup that overlaps an erasure fails, and must be repeated.

**Tests.** `TestBackupFailsIfADatasetIsErasedBeforeItIsRead` and `departure_strips_running_backup`.
