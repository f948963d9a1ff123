# A slow relay ends a fast upload

**Found by** a model tester of [an earlier fix](catch-up-repeats-claimed-upload.md), which had caused it, with `cases/transfers/slow_relay_ends_fast_upload.py`.

**How it showed.** A tablet forwarded 300 blocks at 500 kB/s, and a relay with the same blocks returned at 20 kB/s. After 75 s the root had 87 of 301 blocks. Without that relay it took 10 s.

**Cause.** The relay's claim alone closed the tablet's connection, whatever the two rates were. The tablet reconnected, but the relay held the claims for as long as it made progress.

**Fix.** That part is undone: neither a claim nor the start of a catch-up closes an upload. It is closed once the last block of each of its writers has merged, if another relay delivered the final one. The case converges in 9.7 s, with 10 duplicates.
The upload's last block alone proves nothing, since a slow relay may begin with it if it is concurrent with the others.

**Failed attempt.** Keeping only that last block, and closing the upload at its first duplicate: 250 duplicates in `TestBacklogOfARelayWaitsForTheSameUpload`, which allows none.

**Not tried.** Comparing the two rates. The relay's is unknown when it claims, and a wrong estimate would bring the stall back.

**Cost.** A relay that is no faster than the tablet repeats the upload again: 754 of 1,000 blocks at equal rates, against none. With a relay of unlimited rate it is 8, against none. A stall is worse than those bytes.

**Tests.** `TestSlowRelayDoesNotEndAFastUpload`. The cost shows in `TestKnownFaultSlowRelayRepeatsAClaimedUpload`, which was a passing row of `TestCatchUpOfARelayEndsTheSameClaimedUpload`.
