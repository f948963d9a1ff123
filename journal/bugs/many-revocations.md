# Many revocations cost gigabytes of writes

**Found by** a model tester of credentials and access control.

**Symptom.** 65,000 revocations cost a new tablet over 2.4 GB of writes and 77 s of CPU.

**Cause.** Each frame of 128 revocations rewrote the whole file.

**Fix.** New revocations are appended. A file is rewritten only after damage or a failed append.

**Rejected attempts and limits.** Coalescing the rewrites by time stays quadratic on a slow link.

**Cost.** None.

**Tests.** `TestRevocationsAreAppended`, `cases/credentials/many_revocations_stall_new_tablet.py`.
