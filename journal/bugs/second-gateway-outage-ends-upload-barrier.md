# The outage of a second gateway tablet made a wiped tablet read backwards

**Found by** a model tester of the [fix for repeated restarts](repeated-gateway-restarts-end-upload-barrier.md), on real processes. Release ca10ffe has the bug too.

**Symptom.** A holder uploaded a wiped tablet's writes through a gateway tablet, which was switched off. So was the next gateway. The wiped tablet returned an older value while the upload continued through a third.

**Cause.** Further rounds followed only the names of the first round, but an upload has the name of the tablet next to the relay. That changes with the gateway.
The same mistake, reproduced in a unit test: a tablet that has copied the holder's blocks uploads them under its own name, without being a gateway.

**Fix.** While the device may lack an interrupted upload of the first round, an interrupted upload of any other tablet causes a further round too, at most four times in a recovery.
Those tablets are not added to the followed names. Only the recovering device changes, so the fix also works with relays of release ca10ffe.

| Rejected, without an implementation | Reason |
|---|---|
| Treat a gateway's outage as its restart, without a limit | In a large fleet some gateway leaves in every round. It also misses a tablet with a copy. |
| Make each such round a first one | No heads cover a gateway's uploads, so its name is followed for good. Each round would add names, and so make the next one more likely. |
| Report the outage as an ending that names no tablet | That limit is per relay, and past it the other names of the same answer would be lost. |
| Let a gateway name its holders and their heads | It needs a further field, and still a fallback for a gateway that leaves before it answers. |

**Cost.** Up to four further rounds, each of which waits for the uploads in progress and 15 s for an interrupted one. A large fleet with flaky links will probably use all four in most recoveries; that was not measured.
With 12 flaky, slow tablets that wrote constantly, a model tester measured 80 to 204 s for late recoveries, and 30 to 112 s at ca10ffe. With flaky gateways, the median rose from 1.3 s to 21 s, over all fixes of this barrier since ca10ffe. The samples were small.

**Still open.** The sixth such outage in one recovery ends the wait, or an earlier one if unrelated tablets have used up the rounds: `TestKnownFaultSixthGatewayOutageEndsTheUploadBarrier`.

**Tests.** `TestReplacedDiskFollowsAnUploadAcrossGatewayOutages`, `TestUploadsAfterTheAwaitedOneCauseNoFurtherRound`, `cases/readiness/second_gateway_outage_ends_upload_barrier.py`.
