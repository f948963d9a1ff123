# A kill forgot a peer's wipe

**Found** as a limit of [the fix for a full disk](restart-forgets-unsaved-withdrawal.md), by the model that built it.

**Symptom.** A tablet showed 20 unreplicated writes after its relay's wipe, was killed, and showed 0 until it reached that relay again.

**Cause.** The refuting count was only in memory until the next step of maintenance, which can be busy with a snapshot or a scan of the log.

**Fix.** The session saves the count in `REFUTED` before it takes effect. Maintenance saves the counts that are pending at that moment, so it cannot erase one that arrived during its step.

**Limit.** A device that is killed before that write has not shown the wipe either, like one that never received the count.

**Cost.** Two writes of 2 KiB with an fsync per refuting message, of which one delays that session. A kill just after the peer has regained the blocks can count them as unreplicated until the next connection.

**Test.** `TestRestartBeforeMaintenanceKeepsAWithdrawal`. It closes the replica without a step of maintenance. The writes of earlier runs needed [a further fix](kill-omits-earlier-runs.md).
