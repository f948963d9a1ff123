# A put that was abandoned behind a slow fsync overwrote a newer one

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A relay's disk stalled for 3 s. A client timed out, and wrote a newer value on another relay. When the disk recovered, the abandoned put superseded that value.

**Cause.** The last check of the connection preceded the wait for the previous fsync, during which the blocks of peers merge.

**Fix.** The store checks the context under its commit lock, which alone makes the case pass. Since a close can be invisible, the write also has a `RaceGuard`:
it fails with `busy` if it would supersede a version that was merged after it began, and is dated at least 1 s later.

**Other places.** Deletes and batches have the guard. Conditional operations are exempt, as are reverts, which the node makes conditional. Exempting patches for that reason was [a mistake](abandoned-patch-overwrites.md). Go callers need none, since their context is exact.

**Rejected.** Keeping the newer version as a conflict would break the rule that a write supersedes all versions that its writer holds. Without the grace period, concurrent puts of one key would fail.

**Cost.** An HTTP write that is delayed over 1 s and overtaken must be repeated. Only the check of the connection covers the first second, the waits before the body is read, and a writer whose clock is slow.

**Tests.** `TestDelayedRemoteWriteDoesNotSupersedeNewerVersion`, `TestRaceGuardProtectsOnlyVersionsWrittenAfterItsStart`, `cases/abandoned_writes/abandoned_put_behind_slow_fsync_overwrites.py`.
