# A test timed out under the race detector on a busy machine

**Found by** CI, at a load average of about 200 on 32 cores.

**Symptom.** In `TestOfflineNodeRebuildsItsIndexAndStaysReady`, a tablet had not received 120,000 blocks after the package's timeout of 2 minutes.

**Cause.** The test takes 6 s without the race detector. With it, a run alone took 136 s and 115 s of CPU time, 38% of that for the stack that Pebble records for each read.
The failed run left no status, so a stall is not ruled out, but the test has not stalled in any other run.

**Fix.** That test's timeout is five times as long under the race detector. CI also runs it without, with the 2 minutes.

**Failed attempt.** Scaling the timeout of the whole package: a model reviewer found that needlessly loose for the other tests.
