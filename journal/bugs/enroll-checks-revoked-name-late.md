# `fleet enroll` found a revoked name after writing half of its files

**Found by** a model tester of credentials and access control.

**Symptom.** The command failed after 100 of 200 files.

**Cause.** Only the signing step read `revoked.txt`.

**Fix.** `planEnrollments` checks it. `fleet revoke` had the same mistake with `enrolled.txt`, and now checks all names before it signs any.

**Cost.** None.

**Tests.** `cmd/dagkv/testdata/scripts/sync.txtar`, `cases/credentials/enroll_checks_revoked_name_late.py`.
