# PutIfVersions with an empty list dropped a later edit

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** An edit and a later concurrent delete arrived after `ListVersions` had returned nothing. The write superseded both.

**Cause.** An empty list became `IfAbsent`, which accepts a tombstone.

**Fix.** It becomes the new condition `IfNoVersions`, which is `if_no_versions` over HTTP.

**Other places.** `DeleteIfVersions` and `PatchIfUnchanged` had the same mistake. An empty `IfVersions` in Go is documented as no condition, and stays so.

**Cost.** One new condition.

**Tests.** `TestConditionOnKeyWithoutVersionsRefusesATombstone`, `cases/documents/put_if_versions_drops_later_edit.py`.
