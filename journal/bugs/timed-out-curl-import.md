# An import whose curl had timed out overwrote a later put

**Found by** a model tester of the clients and the HTTP API.

**Symptom.** A node was paused during an import, and curl exited. After the resume, the rest of the import overwrote an acknowledged put.

**Cause.** The close was queued behind megabytes of body. [The probe](abandoned-import.md) runs only before the first read, and nginx turns a reset into such a close.

**Fix.** An HTTP import has a `RaceGuard`, which needs no socket. Under the commit lock, it refuses a block that would supersede a version which was merged after the import began,
is dated no earlier than that, and is not the import's own. The position exempts visible versions from a fast clock, and the date exempts old edits that merely replicate.

**Rejected.** Further probes: a response has only 9 fixed bytes, and a proxy absorbs them. Skipping the line, or saving it as a conflict, would silently give a connected client another value than it wrote last.

**Cost.** An import that races with another write of one of its keys, also by another import, stops with 503 `busy` and must be resumed from `line`. A long-lived import stream is the most exposed.
A version from a node whose clock is behind by more than the import's age is not protected.

**Tests.** `TestImportDoesNotOverwriteWriteMadeAfterItsStart`, `cases/abandoned_writes/timed_out_curl_import_overwrites_later_put.py`.
