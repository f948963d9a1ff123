# An abandoned batch with a patch overwrote newer writes

**Found by** a model tester of the HTTP API, who tried to break [the guard of delayed writes](abandoned-put-behind-slow-fsync.md).

**Symptom.** A relay's disk stalled. A batch of a patch and a put timed out behind a proxy that hid the close, and its client wrote newer values on another relay. The batch later replaced both.

**Cause.** Each attempt of a patch made a new `RaceGuard`, to which the newer versions were old. The patch itself was exempt, since the node gives it a condition.

**Fix.** A call makes one guard, before it waits for anything. A patch is refused if a member that it changes, or the document's origin, is newer than the guard allows.
Its stamps have the time of the call's start, so patches that wait for each other on one node do not refuse each other.

**Other places.** `If-Match: *` and `If-None-Match: *` were exempt too, although they accept a newer version. Only a condition that names versions is exempt now.

**Two gaps in the fix,** which another model tester found. The block still had the time of its last attempt, and so won against a newer write that had not arrived yet
(`cases/abandoned_writes/queued_patch_wins_over_newer_write.py`). It now has the time of the call's start. And a newer put that had lost a conflict was no part of the merged document,
so the patch erased it (`cases/abandoned_writes/abandoned_patch_erases_losing_put.py`). Such a version counts now.

**Rejected.** Refusing a patch for any newer version of its key would fail delayed patches of different members, which lose nothing.

**Cost.** An HTTP patch that is delayed over 1 s, and overtaken in the same member, gets 503 and must be repeated.

**Tests.** `TestDelayedRemotePatchDoesNotReplaceNewerData`, `TestDelayedRemoteWriteIfPresentDoesNotSupersedeNewerVersion`, `cases/abandoned_writes/abandoned_patch_behind_proxy_overwrites.py`.
