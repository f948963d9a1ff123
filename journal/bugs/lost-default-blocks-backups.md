# A lost `default` stopped every backup of all datasets

**Found by** a model reviewer of the fixes for backups. Release 2bb644c does not have it.

**Symptom.** After a split only relays hold `default`. If all of them lose it, or are restored from the backup of another dataset, it stays joining, and `dagkv backup` fails for good.

**Cause.** A backup [no longer omits a joining dataset](backup-omits-joining-dataset.md). The relay cannot tell a lost dataset from one whose holder is offline, and `force-ready` needs a block.

**Fix.** The operator decides. `force-ready` gives up a dataset without a block, if it names that one, or if that is a `default` which is closed to tablets. It still fails, and its error says that backups now omit the dataset.
`dagkv backup` names the omitted dataset in a warning, and the node logs it.

**Other places.** `force-ready` for all datasets gives up no other one, since its user may mean only those that have blocks. `--force-ready` gives up none.

**Cost.** The decision is in memory, so backups fail again after a restart until it is repeated. A caller of `Backup` or `/v1/backup` [must name the dataset](backup-omits-given-up-dataset.md).
A descriptor that names only a relay which never starts removes the dataset for good.

**Tests.** `lost_default_blocks_backups`, `TestBackupOmitsOnlyADatasetThatIsGivenUp`.
