# A relay's restart or a failover ended the wait for an upload

**Found by.** A model tester of the fix in [the upload barrier](replaced-disk-ignores-uploads.md).

**Symptom.** A wiped tablet returned an older value while its neighbour was uploading the newer one, after the relay had restarted or the neighbour had moved to another relay.

**Cause.** An answer without a cutoff meant both "merged" and "no longer tracked". The other relays had answered before the upload reached them.

**Fix.** An answer says that the awaited uploads were merged. If a cutoff ends in any other way, the device asks every required relay again; after a restart it first gives the tablets 15 s to reconnect.

**Rejected.** A pending cutoff in the first 15 s of every run, which covers no failover. Unlimited rounds: in a large fleet one tablet is always leaving with unsent writes.

**Limits.** Disconnected tablets caused at most 4 further rounds, which was [a bug](upload-barrier-loses-moved-upload.md). A holder that is disconnected for more than 15 s, or whose relay restarts just before the first request, is out of reach.

**Cost.** One optional field. A further round also waits for the uploads that have begun since, and for a relay that has gone down since its answer.

**Tests.** `TestReplacedDiskWaitsForAnUploadAcrossARelayRestart`, `TestReplacedDiskWaitsForAnUploadThatMovesToAnotherRelay`, `cases/readiness/relay_restart_ends_upload_barrier.py`, `cases/readiness/upload_failover_ends_barrier.py`.
