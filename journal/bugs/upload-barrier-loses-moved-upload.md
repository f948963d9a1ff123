# A revocation or a fifth failover ended the wait for an upload

**Found by.** A model tester of [the fix for interrupted uploads](upload-barrier-ends-with-interrupted-upload.md).

**Symptom.** A wiped tablet returned an older value while its neighbour was uploading the newer one: after the neighbour's first relay was revoked, or after its fifth change of relay.

**Cause.** Only an answer could start a further round, and a revoked relay gives none. The rounds were limited to 4, since an answer did not say whose upload had been interrupted.
The same mistake: no round followed a neighbour that left with a cutoff, or a tablet that left a replaced relay during its upload.

**Fix.** One rule: the wait for an upload ends when it is merged, or when a whole round has not met its tablet. An answer names the interrupted tablets and their heads.
Those of the first round cause further rounds, without a limit, until the device has merged their heads. Other tablets cause none, so the barrier ends under constant churn.
After an ending that names no tablet, such as a restart or a revocation, the next round counts as a first one.

| Rejected | Reason |
|---|---|
| Follow the names alone | A tablet that always has a backlog and keeps changing its relay would cause rounds for ever. |
| Report no heads while a probe is open | Built first. On a link of 100 B/s the probe was open at each of 40 failovers, so no heads were ever known. A later round now takes the last announced ones. |

**Limits.** One device causes at most 4 rounds by answers that name no tablet: through a relay of commit 10de175, from a full disk, or with over 32 interrupted uploads.
An upload was not awaited if its relay stopped before its first answer, which was [a bug](unanswered-relay-ends-upload-barrier.md). It was not followed if it moved behind another tablet that then left its relay, which was [a bug](second-gateway-outage-ends-upload-barrier.md) too.

**Cost.** One optional field in `Heads`. The revocation of a relay with an open cutoff ends the wait 15 s and one round later.

**Tests.** `TestReplacedDiskFollowsAnUploadThroughEveryFailover`, `TestReplacedDiskFollowsAnUploadFromARevokedRelay`, `TestReplacedRelayFollowsAnUploadThatLeavesIt`, `TestOnlyUploadersOfTheFirstRoundCauseFurtherRounds`,
`TestRelaysAreAskedAgainWhenANeighbourLeavesWithACutoff`, `cases/credentials/revoked_relay_ends_upload_barrier.py`, `cases/readiness/fifth_failover_ends_upload_barrier.py`.
