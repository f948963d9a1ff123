# Repeated or early restarts of a gateway tablet made a wiped tablet read backwards

**Found by** a model tester of the [fix for one restart](gateway-restart-ends-upload-barrier.md), on real processes. The variants before the first request were found by reading, and reproduced in a unit test.

**Symptom.** A wiped tablet returned an older value while its holder was uploading the newer one through a gateway tablet. That gateway had restarted five times, twice within 15 s, or before its first answer to the relay.
A plain reconnect after one restart had the same effect, as had a gateway that had restarted or was disconnected just before the first request.

**Cause.** The relay recorded a restart as an ordinary interrupted upload of the gateway, which the gateway's next connection resumed and ended. The ending named no reason, so it counted against `maxUnexplainedEndings`.
Only the answer to an earlier answer's cutoff revealed a restart, and a gateway without an open probe left no record when it disconnected.

**Fix.** A gateway that disconnects while it announces uploads leaves a record with its run. A first request adds a probe to that record, which the next connection sends.
If that connection is from another run, a separate record keeps the cutoffs open for 15 s, and no connection resumes it. The ending says that a gateway has restarted, and causes a first round without a limit, as the restart of a relay does.

| Rejected, without an implementation | Reason |
|---|---|
| Name the gateway as a moved uploader | The next round follows only that name. A holder that alternates between two gateways would be lost at the second restart. |
| Keep the probe open across the restart | The holder may continue at a node that has already answered, so a further round is needed anyway. |
| Every tablet reports uploads in its first 15 s | In a large fleet some tablet has always just started. |
| Probe a gateway at each reconnect | The answer has all its heads, which can exceed a short connection, and no device may be recovering. |

**Cost.** One optional field in `Heads`. A recovery waits up to 15 s for a gateway that has just disconnected or restarted with uploads, and then needs a further round.
A gateway that restarts with unfinished uploads in every round delays a recovery for as long as it does so. Restarts without uploads extend the wait to at most 60 s.

**Limits.** A gateway announces an upload up to 1 s after its start, and a restart before that is not noticed. An earlier release drops the new field, so the limit of four rounds applies behind one.
A model tester killed a gateway with a backlog every 10 s, and a wiped tablet was still `joining` after 155 s; release ca10ffe was ready after 32 s. A limit on those rounds would turn that stall into a wrong answer, so there is none.
`TestKnownFaultRestartBeforeAGatewayAnnouncesAnUpload`, `TestKnownFaultFifthGatewayRestartBehindAnEarlierRelease` and `TestKnownFaultGatewayInARestartLoopBlocksARecovery` show the three.

**Tests.** `TestReplacedDiskWaitsForAnUploadAcrossEveryGatewayRestart`, `TestReplacedDiskWaitsAcrossRestartsOfASecondHopGateway`, `TestRestartsOfAGatewayWithoutUploadsDoNotBlockARecovery`, `cases/readiness/fifth_gateway_restart_ends_upload_barrier.py`.
