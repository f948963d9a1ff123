# A datastore query aborted the process

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** `Results.Next` was a fatal error for a caller that was locked to an OS thread.

**Cause.** The query used a coroutine, which go-datastore resumes from another goroutine.

**Fix.** The scan runs on a goroutine, one record per request.

**Other places.** It still starts at the first `Next`, and reads nothing ahead.

**Cost.** Two channel operations per record.

**Tests.** `TestQueryOnLockedThread`, `cases/interfaces/datastore_query_crashes_on_locked_thread.py`.
