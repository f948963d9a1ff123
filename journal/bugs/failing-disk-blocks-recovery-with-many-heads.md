# A failing disk blocked every recovery in a fleet with four or more heads

**Found by** the model that fixed [failing relays](failing-relay-blocks-wiped-tablet.md) and [failing tablets](failing-tablet-blocks-wiped-device.md), as a limit of those fixes.

**Symptom.** A relay or tablet returned EIO for every write. A wiped device with every block of the fleet stayed `joining` if a tablet of that node had four or more heads.

**Cause.** The failing node named the heads of its pending uploads only from announcements. Those list at most four, so a full list may be a sample, and the node then named none.
The same mistake: the named heads included those of tablets that had left for good, which the device could never merge.

**Fix.** When an origin repeats its cutoff, the failing node asks each such tablet for all its heads, with a request that every release answers. It asks a tablet that forwards uploads once those have ended.
The answer survives reconnects, which every failed commit can cause, so later writes do not replace it. The named heads cover only the pending uploads. The same answer reports the interrupted ones, as a healthy node would at the end of its cutoff.

| Rejected, without an implementation | Reason |
|---|---|
| Accept a merged sample | The omitted head may be the write that the wiped device had shown. |
| Take the heads from an ordinary probe | That also awaits the uploads to the tablet. A failing tablet would then await a standby that awaits it in turn. |
| Name only the newest head of each writer | It omits a branch after a fork, and saves little with thousands of writers. |
| Extend the field `AwaitedHeads` | Release ca10ffe takes it for the end of every upload, and would skip the round for an interrupted one. |

**Cost.** One optional field in `Heads`, and one request to each pending tablet of a failing node. An answer has up to 2,048 further heads, about 60 kB. A direct one repeats over 256 at most every 15 s, which can delay readiness by as much.
The heads are those at the time of the request, so the device also waits for the writes between its first two requests.

**Still open.** All heads must fit one frame: at most 2,048, and 2,304 with the node's own. How many a fleet of 4,000 tablets has was not measured. More would need pages that the origin acknowledges.
A failing node cannot close its probe of a failing tablet, so two in a row name no heads.

**Tests.** `TestFailingRelayDoesNotBlockARecoveryWithManyHeads`, `TestFailingTabletDoesNotBlockARecoveryWithManyHeads`, `TestFailingRelayNamesTheHeadsThatAnAnnouncementOmits`, `TestFailingRelayNamesTheHeadsOfAForwardedUpload`,
`TestLaterWritesDoNotPostponeARecoveryBesideAFailingRelay`, `TestUploadThatLeavesAFailingRelayIsFollowed`, `cases/readiness/failing_disk_blocks_recovery_with_many_heads.py`.
`TestKnownFaultFailingRelayBlocksARecoveryWithThousandsOfHeads` and `TestKnownFaultFailingTabletOfAFailingRelayBlocksARecovery` show the rest.
