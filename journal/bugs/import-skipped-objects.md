# An import skipped the objects after an envelope

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A plain operation after `{"operations": [...]}`, or a CouchDB error in place of a page, was dropped with exit code 0.

**Cause.** Each later top-level object was opened as an envelope, whose members other than the list are skipped.

**Fix.** An envelope must have its list as an array, and no `error` member. Only an etcd result without a count may lack the list.

**Other places.** A top-level string or number was skipped too.

**Cost.** None.

**Tests.** `TestImportFormatsDropNoRecord`, `cases/imports/import_skips_objects_after_envelope.py`.
