# The first start after an upgrade deleted an app's files

**Found by** a model tester of the operator's tools.

**Symptom.** Everything in `indexes/`, and each directory in `datasets/`, was gone.

**Cause.** Foreign entries were refused only in a directory that was not yet a replica. Each release has added names, whose content it removes.

**Fix.** A table has the names that each release has added. A start refuses a directory with files under a name that its format did not have, before it changes anything. Files that only a later release writes overrule the format file, which a flipped bit may have lowered.

**Other places.** `layers/`, `cuts/`, `values/`, `edits/` and `copies/` had the same fault, and in a new directory `datasets/` and `store-N/`. The erasure of `default` removed `log.1` and `log.tmp`; it now takes a numbered name only beside the marker of a replaced directory.

**Cost.** Such a node does not start until the files are moved. The earlier release still opens it.

**Tests.** `TestFirstStartRefusesForeignFilesUnderNewNames`, `TestErasureOfTheDefaultDatasetKeepsForeignFiles` and `upgrade_deletes_files_of_the_app`.
