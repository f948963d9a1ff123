# A relay of the previous release kept a wiped tablet waiting

**Found by.** A model tester of the fix in [the upload barrier](replaced-disk-ignores-uploads.md).

**Symptom.** A tablet that waited for an upload to an upgraded relay, and then reached it only through a relay of commit 10de175, stayed `joining` after the upload.

**Cause.** The old relay forwards a request without the cutoff, so the upgraded one saw no reason to answer again.

**Fix.** The request also carries the cutoff in `ambiguous-digest`, which the old relay forwards.

**Rejected.** Marking the request as provisional. The answer would come at once and lose its cutoff on the way, so the tablet would read backwards.

**Limits.** A first answer that passes an old relay had no cutoff, which was [a bug](old-relay-ends-upload-barrier.md).

**Cost.** One digest in each repeated request, and one further round, since the old relay also drops `merged-uploads`.

**Tests.** `TestUploadBarrierEndsAcrossARelayThatDropsTheCutoff`, `cases/old_relay_strands_upload_barrier.py`.
