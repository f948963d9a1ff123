# A relay overlooked an upload whose announcement was queued

**Found by.** A model tester of the fix in [the upload barrier](replaced-disk-ignores-uploads.md).

**Symptom.** A wiped tablet returned an older value while a connected neighbour was uploading the newer one at 40 kbit/s.

**Cause.** The relay counted only the announcements that had arrived. The later ones were in the uplink's queue, behind blocks.

**Fix.** At the first request, the relay sends a `HeadsRequest` to each tablet that is in the middle of a frame or has sent blocks within 15 s. The announcements before the reply count as made at the request.

**Rejected.** A `Ping`, which also sets the peer's idle interval. A round trip to every tablet, which wakes thousands of idle ones.

**Limits.** A tablet of an earlier release announces only once a second, so the blocks that it has gained in the last second before the reply may not count.

**Cost.** One round trip for each sending tablet and first request, also that of a new device, and about 1 s more for a replaced disk in a fleet that writes.

**Tests.** `TestReplacedDiskWaitsForAnAnnouncementBehindQueuedBlocks`, `cases/readiness/queued_announcement_ends_upload_barrier.py`. The first drafts of the test passed without the fix, since the tablet had time to upload its writes itself.
