# A power loss brought back an installed download

**Found by** the simulator, in seed 323337: a relay resumed a download that it had installed 15 s earlier, and then discarded its 4,169 bytes. No data was lost.

**Cause.** `Resume` drops a download that has survived its installation if `IsObsolete` holds. That required every target to be merged, including that of an earlier, divergent sender, which the installation does not merge.

**Fix.** Once all key ranges are the current target's, only that target counts. It costs nothing.

**Rejected.** Syncing the removal would leave the crash between the installation and the removal.

**Test.** `TestInstalledDownloadWithAnEarlierTargetIsNotResumed`.
