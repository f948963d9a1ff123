# A changed row of an import hides an offline patch

**Found by** a model tester. It is open.

**Symptom.** A technician completed an order offline. An import without `--previous` changed its address meanwhile. The row won whole, and the completion was only a conflict.

**Cause.** The row was a put, which starts a new origin. The import refuses a patched key, but cannot see a patch that has not replicated.

**Failed attempt.** An object that replaced an unpatched object kept its origin, with edits of the leaves that differ, and a stamp that said that it was no patch. The case passed. It was undone:

- 2bb644c takes any version with a writer for patched, so its own next import of that key got 412, and `fourth_release_syncs_with_current` failed.
- A changed row took twice the CPU time and the space. `missing_bases_repeat_received_packs` received 4.5 MB instead of 2.4, and 2.7 MB after the stamps were shortened.

It could return once no node runs 2bb644c, or for files of documents alone. The history of `internal/document/importedput.go` has the code and its tests.

**Rejected.** A put that lists the old origin as undone. An offline patch would then replace a changed leaf without a conflict.

**Tests.** `plain_import_hides_offline_patch`, an expected failure.
