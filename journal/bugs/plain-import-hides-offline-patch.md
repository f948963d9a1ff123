# A changed row of an import hid an offline patch

**Found by** a model tester.

**Symptom.** A technician completed an order offline. An import without `--previous` changed its address meanwhile. The row won whole, and the completion was only a conflict.

**Cause.** The row was a put, which starts a new origin. The import refuses a patched key, but cannot see a patch that has not replicated.

**Fix.** An object that replaces an unpatched object keeps its origin, and has edits of the leaves that differ. It reads with its exact bytes. The stamp `import` says that it is no patch, so the next import may replace it, and `object` has its digest, so a repeated import skips it after a patch.

**Rejected.** A put that lists the old origin as undone. An offline patch would then replace a changed leaf without a conflict.

**Failed attempt.** The first stamps had a writer for each key, the row's digest and the origin's whole CRC-32. `missing_bases_repeat_received_packs` then received 4.5 MB instead of 2.4.
An import now has one writer, a parser derives the digest, and the checksum has six digits. Without any checksum, another put of the same millisecond would merge and vanish; now one in a million of those does.

**Other places.** A revert undoes such a row leaf by leaf, but not behind a later imported row, which has stated each leaf again. Each import is a writer, so it keeps only the last 8 whose edits are all replaced; an older offline patch gets a needless conflict.

**Cost.** An import that changed 100,000 rows of 170 B took 6.5 and 9.9 s of CPU time instead of 3.4 and 4.8 s, on a busy machine, and skipping them 4.4 s instead of 1.9 s. Each was stored in 340 to 367 B. New keys cost nothing more. Whitespace in the value doubles its stored size. Two concurrent imports of one key merge by leaf. 2bb644c reads the row without its whitespace, shows it and an offline patch as a whole conflict, as before, and takes the key for patched, so its own import needs `--previous` or `--overwrite`.

**Still open.** The row is a put if it or the document has ranks, if the import has written the key already, if the key has changed during the import, or if the stamps do not fit.

**Tests.** `plain_import_hides_offline_patch`, `TestChangedRowMergesWithAnOfflinePatch`, `TestReplacedObjectsReadExactlyAndKeepAnOfflinePatch`, `TestRevertKeepsTheLeavesThatALaterImportHasRepeated`.
