# After a cut, a backlog went to two relays, or came from two

**Found by** `TestScenarioOnPacketLinks`, with twenty copies on four cores. A build that logged each pack, claim and fetch showed the path of the duplicates.

| Cause | Fix |
|---|---|
| A relay whose fetch was cut returned as the standby, and resumed at once, beside the upstream. | It leaves a restored offer to the upstream for up to 5 s. It does not if the offer is 10 s old, or the tablet is in another relay's tree. |
| A tablet reached its next relay before the tree did. Its claim was granted, but the tree's push needs no claim. | The tablet defers that relay's request for up to 2 s, while the relay's count lacks 16 or more of the writes that another relay may have been sent. |
| The request of the previous upstream arrived after the next one had the writes. | The same wait. |
| After an outage of 1 s, the standby's connection retransmitted 0.6 s before the upstream's, and the tablet fetched from both. The standby's silence was too short to count as a stall. | A tablet gives a stalled catch-up 0.75 s more. |

| Build | Failed runs |
|---|---|
| Before | 11 of 300 |
| The first two fixes | 3 of 800, all with duplicates on the tablet |
| With the fourth, measured by the connection's silence instead of the fetch's progress | 2 of 390 |
| All four | 1 of 1,500 |

The machine's other load varied between the rows.

**Failed attempts.** Delaying every restored offer broke `TestCutCatchUpResumesWithoutWaitingForTheTree`, whose tablet is in another tree. A margin of 1 s broke the 2.5 s of `TestStallOfBothRelaysRepeatsOnePackAtMost`.
Claims for uploads between relays were not built: a stalled tablet's claim would hold up a stream on which the fleet depends.

**Cost.** After a change of relay, a tablet that has just written 16 blocks or more uploads up to 2 s later. One that has written as many since its start waits for the relay's first count.
An upload that only a standby can complete starts up to 5 s later. A tablet leaves a stalled catch-up after 2.25 s instead of 1.5 s.

**Not fixed.** In the remaining failure the upstream sent no pack for over 3 s, and resumed just after the tablet had turned to its standby: 1.45 copies of 205 blocks.
No timeout can tell that from a dead relay, so packs in flight can still arrive twice.

**Tests.** `TestStandbyLeavesACutUploadToTheUpstream`, `TestUploadToTheNextRelayWaitsForTheTree`, `TestLateRequestOfThePreviousUpstreamRepeatsNoUpload`, `TestShortOutageStartsNoSecondCatchUp`.
`TestUploadThatNoRelayHasReceivedIsRepeated` bounds the wait.
