# A damaged node without a peer gave neither a backup nor an export

**Found by** a model tester of the operator's tools.

**Symptom.** One damaged value failed each backup, and also each export, with an error that named no key. The intact values could be read only one by one.

**Cause.** A backup must fail with unrepaired damage, so that it replaces no whole one. A scan ends at its first error.

**Fix.** The error of a scan names the damaged key, in `damaged_key` over HTTP. `dagkv export FILE` then leaves FILE as it is, continues after each such key into `FILE.incomplete`, names those keys, and fails. The error of a backup names that command.

A scan that goes on by itself was rejected. A client that resumes after its last key would never learn of the omitted one. A backup with damage was rejected, since the promise is that it fails.

**Other places.** Damage to a table of the index hides the keys too, so no scan passes it. The node then rebuilds its index, or [keeps it](../../docs/operations.md#an-index-with-the-last-copy).

**Cost.** One field of an error. The incomplete file is not one view, and has no history.

**Tests.** `export_stops_at_damaged_value`. `TestBackupRefusesADamagedLog` requires the refusal.
