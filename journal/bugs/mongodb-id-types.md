# The MongoDB import merged distinct IDs

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** Four documents with the IDs `1042`, `"1042"`, an ObjectId and its text became two keys, with exit code 0.

**Cause.** The key is the text of the ID, without its type.

**Fix.** The import keeps a digest of each key that looks like an integer or an ObjectId, and fails at one that returns with another type.

**Other places.** Refusing every file that has both types needs no memory, but would refuse collections without a collision. A prefix for the type would change the keys of earlier imports.

**Cost.** About 30 bytes of the CLI's memory per such document.

**Tests.** `TestImportFormatsDropNoRecord`, `cases/imports/mongodb_import_merges_distinct_ids.py`.
