# Changed tests of counts and hashes

A model reviewer, who wrote none of these changes, checked each one. "Read" means that it ran no build with a defect.

| Test | Change | Verdict |
|---|---|---|
| `TestWaitsWorkOfflineAfterASnapshot` | Offline, another device's pruned position needs the key | **Looser, and the old test was right:** it checked a sentence of the fourth release's manual. The new behaviour refuses in plain use what a clone could falsify. `TestKnownFaultPrunedPositionNeedsAPeer` has the old assertion, and the known issues have its row. |
| `upgrade_revives_versions_on_superset_tablet` | Allows a wait for a relay, and no conflict | Stricter on answers. It dropped the only check that such tablets converge without a relay, which [hid a bug](bugs/fleet-without-relay-waits-for-one.md). `upgraded_fleet_without_relay_never_converges` checks that now. |
| The simulator's I8 | Also measures a tablet's layer files | As strict as for relays: only saved bytes count, on a connection that has delivered file data. It still detects `restart-large-block`. A file that is removed and downloaded again counts as progress, on either role. |
| `TestDailyVerificationRepairsAStateUnderConstantWrites` | Delivers only the child, of a fork that is a day old | As strict. It fails without the daily verification. |
| `TestStateCrossesAGapThatThePeerHasSkipped` | A longer branch | As strict. It fails if a skipped block is never taken for a gap. |
| `TestRelayAsksForAVerificationAfterAnObsoleteFormat1Carrier` | Injects the empty verdicts | As strict. It fails if the relay sends no request. |
| `TestPurgeWaitsForAVerificationWithTheRelays` | Longer branches | The same assertions. But it passes if `hasVerified` always returns true, before and after the change, as do the other tests of purges in its package. None of them covers that gate. |
| `TestVerificationListsOnlyTheRangesThatDiffer`, `startHiddenFork`, `TestRelayFillsLateAncestors` | Deliver only the child | Read: the same assertions. `startHiddenFork` still requires that the fork is hidden. |
| `TestFloorSupersedesOnlyCountedVersions` | Prunes before the old assertions | Read: stricter, with an assertion for a store that has every block. |
| `mayFollowItsName`, `TestModel` | Narrower exemptions | Read: stricter. |
| `mergeLateOriginal` | Reads the stored versions | Read: as strict. An ordinary read would no longer notice a missing scan. |
| `TestKnownFaultPurgeOfAPrunedSenderRemovesAWriteOfAClone` | A limit became a known fault | Read: the loss is no longer expected as correct. |

`upgrade_inflates_count_and_blocks_wiped_tablet` fails without its pause of 3 s, on 2bb644c too. The wipe then follows the end of a session between two tablets at once, and the wiped tablet awaits the stopped one. The case's comment gives the reason: no relay has confirmed that end.
