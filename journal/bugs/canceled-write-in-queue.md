# A write that was canceled during its wait for the store was saved

**Found by** a model, while it fixed [a write that was abandoned during a pause](abandoned-write-in-backlog.md).

**Symptom.** A put whose context ended after its first check succeeded.

**Cause.** The context was checked before the locks and the index read that precede the commit queue. A write that its caller started after the cancel could enter that queue first.

**Fix.** The store checks the context under its commit lock. For an HTTP request that also checks the connection.

**Other places.** Patches, imports and datastore batches share the check. A revert has conditions on the versions that it read.

**Cost.** One system call under the commit lock per HTTP write.

**Tests.** `TestWriteCanceledBeforeItsCommitIsNotSaved`.
