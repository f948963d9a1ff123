# A relay overlooked an upload through another tablet

**Found by.** A model tester of the upload barrier.

**Symptom.** A wiped tablet was ready after 4 s and returned an older value, while the holder of the newer one was uploading it through a gateway tablet.

**Cause.** The gateway announces only what it has merged. Its answer to the relay's probe had a cutoff, which the relay ignored.

**Fix.** A probe stays open until that cutoff has ended, also across a reconnect of the gateway. A tablet announces that it is receiving an upload, so it is probed although it has nothing to send,
and it probes its own subscribers in turn. It also announces its heads before it answers a probe.

**Limits.** The gateway announces an upload up to 1 s after its start. A gateway of an earlier release has no cutoff.

**Cost.** One optional field in `Announce`, an announcement when it changes, and up to two requests a second for each open probe.

**Tests.** `TestReplacedDiskWaitsForAForwardedUpload`, `cases/readiness/forwarded_upload_ends_barrier.py`.
