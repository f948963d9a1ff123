# Backward reads that the contact rows had left

## The problem

A review of the [contact rows](contact-rows.md) gave six tests in which a wiped or restored device served without a block that its holder had. The limits on rows dropped entries, which was a seventh way.
They had four causes. The tests are in `internal/syncer/rowfaults_test.go`.

| Cause | Faults | Rule now |
|---|---|---|
| A disk image repeats an identity that was read from the disk. | Reused entry numbers; an incarnation that had served since. | Each run has its own row. Each start that is not ready draws an incarnation. |
| A node acted on heads that lacked blocks which it had. | A relay's removal before its fsync; a holder that had yet to carry its writes. | Session ends and answers wait in one queue for the fsync. An answer says whether writes remain to be carried. |
| Saved heads stood for sessions that they had never recorded. | A control file that can be neither written nor removed. | They answer only for their own incarnation. A node with such a file takes an incarnation that it never saves. |
| An entry was missing. | An upgraded holder; the overflow. | An upgrade records both directions. An overflow leaves an entry for unknown tablets, and a full set ends the session. |

Applying the rules found two more faults, which now have tests. A relay answered a recovery while its fsync of the shown block was stalled.
And an image of an open session removed that session's entry, with a stranger as its witness.

## Options that lost

| Option | Why |
|---|---|
| A new incarnation at every start | Each restart of the only relay would add an entry per tablet that no witness can remove. |
| A new incarnation only on evidence that the old one has served | It needs one rule for marks and one for rows, and the evidence may not arrive. The simple rule costs a wait for the tablets met earlier in the recovery. |
| A holder stays silent until it has carried its writes | It carries only after its own wait, so two damaged tablets would wait for each other. |
| A marker in the store when the control file fails | A disk that refuses every write can still upload, and leaves no marker. Only the peer's entry can then show the session. |
| Refusing sessions at 512 entries | Entries of lost incarnations survive a wipe, so a tablet could be locked out for good. |
| Refusing foreign rows beyond 1,024 | A gateway would refuse the same burst on each connection. Tablets now have the capacity of a relay, and receive only the rows of their site. |
| Only the holder removes the entry of an earlier run | A tablet in storage would be awaited for ever, and a relay could not follow that rule at all. |

A row per run adds 5 B to a row, and a device keeps up to eight empty rows of about 13 B. I first let a restart loop evict the only row that said that the tablet had served.

## Limits that no rule removes

- **A copy from the last 2 s before a crash, restored in place.** The watermark is the same in the copy and on the disk, so the restore leaves it. Every other file then has the content that a crash at the time of the copy would have left,
  and a node must serve offline after a crash. File times differ, but `chown` changes those too. Any file that a write updates is restored with the rest, so only a new watermark before each acknowledgement would show it, at two more fsyncs per write.
  This is the erasure of the last write from both the log and the journal. `TestCopyAfterTheLastWatermarkIsDetectedByAPeer` shows what remains.
  That cost holds only for a power loss. A rename without an fsync before each commit is visible would survive a kill, and has not been measured, so that case is a known issue.
- **A `chmod` without birth times.** It gives the same inode, modification time and new change time as an `rsync` into the freed inode (`TestStampTellsARemountFromACopy`). One of the two must be misjudged, and the wait is the safe one.
  That holds for the metadata that dagkv reads. Android 11 allows `statx`, which would end it there, but no device was available to test that, so Android is a known issue.
- **An image that first meets a relay which does not remember its later state.** It equals a killed node, which must be able to remove the entries of its open sessions.

## The faults of the upload barrier and of readiness in the third release

| Fault | Passing test, or limit |
|---|---|
| A restart before a gateway announces an upload | `TestReplacedDiskWaitsAcrossAGatewayRestartAtTheStartOfAnUpload` |
| A sixth gateway outage | `TestReplacedDiskWaitsAcrossSixGatewayOutages` |
| A failing relay, with thousands of heads | `TestFailingRelayDoesNotBlockARecoveryWithThousandsOfHeads` |
| A failing tablet of a failing relay | `TestFailingTabletOfAFailingRelayDoesNotBlockARecovery` |
| A gateway in a restart loop | `TestGatewayInARestartLoopDoesNotBlockARecovery` |
| Offline writes above the limit of linked heads | `TestOfflineWritesThatLinkManyHeadsAreNotAwaited` |
| Offline writes of a restarted neighbour | `TestOfflineWritesOfARestartedNeighbourAreNotAwaited` |
| A cycle of probes | The case `probe_cycle_blocks_recoveries` |
| An unrelated upload | The case `unrelated_upload_blocks_recovery` |
| A holder is given up after 30 s or three refusals | `TestLostBlockDoesNotEndTheWaitForAHolderOverShortConnections`, `TestPersistentRefusalsDoNotEndTheWaitForAHolder` |
| A third late answer is not followed | `TestReplacedDiskFollowsAnUploadThroughEveryFailover`, with eight moves |
| Exported writes are awaited | `TestLateNeighbourIsAwaitedOnlyForBlocksThatMayHaveBeenShown`: no write after the session is awaited. An export is no longer recorded. |
| A recovery among slow tablets takes minutes | `TestWipedTabletsRecoverAmongSixtyRelays` |
| Restored relays serve before a late tablet dials | `TestRestoredRelaysWaitForATabletThatDialsLate` |
| A copy after the last watermark; a `chmod` without birth times | The limits and known issues above |
| A wiped tablet that no peer remembers does not wait for a full relay | A limit: without a mark or a row in reach it equals a new device, which must join while a relay is down (`TestNewDeviceDoesNotWaitForALostRelay`). |
| A new device does not join past an unreadable block on short connections | `TestNewDeviceJoinsPastAGapOverShortAndRareConnections`. Refusals had expired after 60 s, which only the barrier needed. |

## Measurement

In the simulator, ten wiped tablets among 60 relays and 120 tablets, all of which keep writing, stalling and dropping out, were ready after 0.6 to 1.0 s, and once after 3.9 s. The target is 60 s.
No real fleet of that size was measured.

The simulator's report of an early start in seed 1498 was the checker's error. It never counted the announcement of a peer that had become ready during a connection, and so judged the tablet as one without a ready peer.
The seed fails at commit 0fd2611, and passes there with the corrected checker.
