# A slow upload kept a relay from installing a state

**Found by** a model tester who read the code. In a test with an upload of 30 kB/s and installations of 8 s, nine in a row were outdated.

**Cause.** The pause before an installation waits 3 s for a stopped fetch. A later pack of that fetch outdates the installation, and the retry ended the pause, so the upload filled its window again.

**Fix.** `RetryExclusively` keeps the pause, unless a fork or a lineage makes the download start again. The data in flight is finite, so a later attempt succeeds.

**Failed attempt.** Seven other pairs of rate and duration showed at most one retry without the fix.

**Cost.** The relay fetches nothing between the attempts. **Test.** `TestSlowUploadDoesNotKeepOutdatingAnInstallation`.
