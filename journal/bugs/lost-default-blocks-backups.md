# A lost `default` stops every backup of all datasets

**Found by** a model reviewer of the fixes for backups. It is open, and release 2bb644c does not have it.

**Symptom.** After a split only relays hold `default`. If all of them lose it, or are restored from the backup of another dataset, it stays joining, and `dagkv backup` fails for good.

**Cause.** A backup [no longer omits a joining dataset](backup-omits-joining-dataset.md). The relay cannot tell a lost dataset from one whose holder is offline, and `force-ready` needs a block.

**Fix.** None: the silent omission was worse. The error now names `default`, as it does any other dataset.
A descriptor of `default` that names only a relay which never starts makes the others erase their empty copies. Their backups and `/readyz` then succeed.

**Tests.** `lost_default_blocks_backups`, an expected failure.
