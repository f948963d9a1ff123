# A datastore batch committed only some of its deletes

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** Beside a batch that put 20 keys, a batch that deleted them left 1 to 19 in about 2% of the rounds.

**Cause.** It omitted the deletes of absent keys by one read per key, outside the commit lock.

**Fix.** The store omits them under the commit lock, through `Node.ApplyWithoutAbsentDeletes`.

**Other places.** A mutex in the adapter was rejected, since it does not exclude merges. `Datastore.Delete` already used a condition.

**Cost.** One new method.

**Tests.** `TestConcurrentBatchesCommitWhole`, `cases/interfaces/datastore_batch_commits_partly.py`.
