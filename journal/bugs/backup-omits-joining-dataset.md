# A backup omitted a joining dataset

**Found by** a model tester of the operator's tools.

**Symptom.** The nightly backup of a replaced relay exited with 0, and replaced the last file that had the dataset.

**Cause.** `Backup` dropped each joining dataset if the node had several.

**Fix.** It fails with `ErrNotReady`, and names the dataset.

**Other places.** A dataset that the statements granted, and that was not open yet, was omitted too. That fails in the same way.

**Cost.** While one dataset is joining, the others can be saved only one at a time, with `--dataset`, and `default` not at all.

**Tests.** `TestBackupOfOneDatasetRestoresUnderItsName` and `backup_omits_joining_dataset`.
