# A backup over HTTP or in Go omitted a given-up dataset silently

**Found by** a model reviewer of the [fix that gives up a dataset](lost-default-blocks-backups.md).

**Symptom.** After `force-ready` had given up a dataset without blocks, `Backup` and `GET /v1/backup` succeeded without it. A nightly job could replace the last backup that had it.

**Cause.** The decision of one operator changed the result for every caller, and only the CLI told its user.

**Fix.** A backup omits a dataset only if the caller names it, with `omit=NAME` or `BackupWithout`, and the node has given it up. Otherwise it fails, and the error names the parameter.
`dagkv backup` passes the datasets of which it warns. So it also fails if a dataset is given up after it has read the status.

**Other places.** No other call omits a dataset.

**Cost.** One parameter. A job that uses HTTP or Go fails until it names the dataset.

**Tests.** `TestBackupOmitsOnlyADatasetThatIsGivenUp`, `lost_default_blocks_backups`.
