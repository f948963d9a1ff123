# A fast stale relay replaced half of a download with older values

**Found by** a model tester of downloads, in the fix for [a lagging relay](lagging-relay-keeps-slow-sender.md) (30f1d1a).

**Symptom.** A tablet had 55% of a snapshot from a slow relay, and moved to a fast one that lacked 320 of 21,857 blocks. Those rewrote every key, so the rest took 110 s instead of 47, and the slow link carried 1.58 times the state.

**Cause.** A trial weighed the missing blocks against the remaining part, and ignored how much it could void.

**Fix.** A relay that lacks over 256 blocks is tried only while at most a fifth of the download is saved.

**Not tried.** Returning to the holder once the stale keys prove to be many. That would also cover a relay that lacks at most 256 large blocks, which is open.

**Cost.** A fast stale relay that appears later is not used.

**Tests.** `TestAdvancedDownloadDoesNotTryAPartialRelay`, `cases/snapshots/stale_fast_relay_repeats_download.py`.
