# A gateway tablet overlooked an upload whose announcement was queued

**Found by** a model tester of the upload barrier, on real processes. Release ca10ffe has the bug too.

**Symptom.** A wiped tablet was ready within 4 s and returned an older value, while a neighbour was uploading the newer one to a gateway tablet at 40 kbit/s.

**Cause.** Only relays made the [round trip that flushes queued announcements](upload-barrier-misses-queued-announcement.md). The gateway had merged all that its neighbour had announced, so it answered without a cutoff.
It announced no upload either, so the relay did not ask it at all once it had forwarded no block for 15 s.

**Fix.** A tablet probes a sending subscriber by the same rule as a relay. It also announces an upload while a subscriber is in the middle of a frame, and for 5 s after that, which bridges the pause between two frames.

The first attempt stalled three existing tests: a gateway awaited its probe on a stalled session that a new one had replaced. Such a session no longer counts once its successor has resumed its uploads.

**Rejected, without an implementation.** Announcing an upload for 15 s after every block of a subscriber. Nearly every gateway would then count as forwarding, so its reconnects and restarts would delay recoveries without a backlog.

**Cost.** One round trip for each sending subscriber and first request. A gateway with a slow subscriber announces uploads more often.

**Limits.** A gateway of an earlier release still overlooks such an upload. From reading: on a link that delivers only whole frames, a gateway announces no upload, and is asked only within 15 s of the last block that it has forwarded.

**Tests.** `TestReplacedDiskWaitsForAnAnnouncementThatIsQueuedForAGateway`, `cases/readiness/gateway_overlooks_queued_announcement.py`.
