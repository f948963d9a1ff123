# The backup of one dataset was restored as `default`

**Found by** a model tester of the operator's tools.

**Symptom.** After `backup --dataset north` and a restore, the relay sent north to tablets without a grant, as `default`. North itself stayed empty.

**Cause.** The called node went to the root of the archive, and only the backup of all datasets had the statements.

**Fix.** A dataset other than `default` is always below `datasets/NAME/`, and every backup has the statements. The CLI warns of the datasets that it omits.

**Other places.** Such an archive of release 2bb644c has no name, and equals that of a fleet without datasets. It still restores. Once the node has a descriptor with its genesis, it disconnects `default`, and its error names the directory to restore into.

**Cost.** Before the statements arrive, a node that is forced to be ready still serves such an old archive as `default`.

## No restore can tell

One fleet has only `default`, and another has the same writes in north. Release 2bb644c archives either at the root, without a name or a statement.
Once the relay is lost and no peer has a descriptor, the restored node has nothing else to read. It must serve the first archive as `default`, and may not serve the second. The same holds for [the missing mark of a closed `default`](backup-opens-default-after-new-ca.md).

That binds the node, not the operator, who knows what was archived. A restore could refuse an archive without statements until it is given the dataset's name. That would stop the released restore command for every fleet without datasets, and is not built.
The pair does not cover [a tablet that is seeded from such an archive](seeded-tablet-keeps-other-datasets.md), which has neither a proof nor a test.

**Tests.** `TestKnownFaultUnnamedDatasetIsServedAsTheDefault` is expected to fail. `TestBackupOfOneDatasetRestoresUnderItsName`, `TestAnotherDatasetIsNotServedAsTheDefault` and `dataset_backup_restores_as_default`.
