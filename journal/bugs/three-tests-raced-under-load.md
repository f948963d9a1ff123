# Three tests failed on a busy machine

**Found by** one full CI run at a load average of over 200.

| Test | Cause | Fix |
|---|---|---|
| `TestStatusPageLooksUpARecord` | Signing out reloads the page, and the poll's evaluation failed if it overlapped that. | The poll takes an error for "not yet", and reports the last one at its timeout. |
| `TestSnapshotCommands` | The benchmark saw a snapshot only while it was in progress, and a small one fitted between two polls. | It also reads the count of installations. |
| `TestPatchesSurviveFaults` | Its check needs every block on one relay. A tablet prunes blocks that no relay has above twice its retention, which was 128 KiB there, or under a second of the load. While one relay was paused and the other lagged, blocks left the fleet's history, as documented. | The retention exceeds all patches. Padding makes the tablet prune five times under load, and each padding awaits its merge on a relay. |

**A wrong guess.** The first replacement awaited `wait=relay` for each padding, and failed 2 of 4 runs. That wait also ends for a staged block. The lagging relay had staged over 8 MiB behind a pruned parent, took a snapshot, and kept only that much of them.

**Cost.** The tablet now prunes at five points of the test, and no longer all the time.
