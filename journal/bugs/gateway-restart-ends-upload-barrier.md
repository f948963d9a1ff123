# A restart of a gateway tablet made a wiped tablet read backwards

**Found by** a model tester of recoveries.

**Symptom.** A tablet uploaded a wiped tablet's earlier writes through a gateway tablet, which was killed and restarted. If the gateway reached the relay before the uploader had redialled, the wiped tablet was ready at once, and returned an older value: 3 of 3 runs.

**Cause.** The gateway's new run answered the relay's probe without a cutoff. That caused a further round of requests at once. Only a restart of the relay itself delayed that round until its tablets could have reconnected.

**Fix.** An answer from a new run to an open probe counts as an interrupted upload with unknown heads, which stays pending for the same 15 s.

**Cost and limits.** Such a recovery takes up to 15 s longer.

That fix covered only one restart after the gateway's first answer, which was [a bug](repeated-gateway-restarts-end-upload-barrier.md).

**Tests.** `TestReplacedDiskWaitsForAnUploadAcrossAGatewayRestart`, `cases/readiness/gateway_restart_ends_upload_barrier.py`.
