# `--genesis` took the first block of another dataset

**Found by** a model reviewer of the fixes for backups.

**Symptom.** The flag takes the field `dataset` of a status, and a status without `--dataset` describes `default`. The command accepted that CID for `north`.
From its next start, each node with the descriptor refused `default` with 507, and advised to empty its data directory.

**Cause.** Nothing checked the CID. The node then took its `default` for a [restored backup of `north`](dataset-backup-restores-as-default.md).

**Fix.** The command refuses the genesis of another descriptor, and that of another dataset on its relay. The node's error names both causes, each with its remedy.

**Other places.** A replaced relay may know neither. The node's error then leads to the correction, which reopens `default` without a restart.

**Cost.** None.

**Tests.** `wrong_genesis_closes_default`.
