# A relay of the previous release ended the wait for an upload

**Found by.** A run of all cases on a loaded machine: `old_relay_strands_upload_barrier` ended once with "set-up: writer does not wait for the upload".

**Symptom.** With the tablet's link to the upgraded relay opened 0.3 s late, that case ended the same way, and the wiped tablet returned `open` after it had shown `done`.

**Cause.** The tablet asked the upgraded relay through a relay of commit 10de175, which forwards an answer without its cutoff.
The first final answer fixes the uploads to wait for, so a later direct answer could not restore it.

**Fix.** A routed answer also carries its cutoff in `digest`, which the old relay forwards. Four zero bytes mark that form, and four bytes of the digest remain to match the parts of an answer.

**Rejected.** Letting a direct answer raise the cutoff. A tablet connects to few of the relays, and can be ready before it connects.

**Limits.** An upload to a relay of commit 10de175 itself is not awaited.

**Cost.** No bytes. One digest in 2^32 looks like a cutoff, which delays readiness until that device has no upload.

**Tests.** `TestUploadIsAwaitedAcrossARelayThatDropsTheCutoffOfAnAnswer`, `cases/old_relay_ends_upload_barrier.py`.
