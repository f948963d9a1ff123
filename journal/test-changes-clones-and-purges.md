# Changed tests of positions, clones, damage and purges

These verdicts are those of a model reviewer that had not written the changes. "Undone" means that the test failed in a build without the product's fix.

| Commit | Change | Verdict |
|---|---|---|
| f6d4affc | `TestWaitsWorkOfflineAfterASnapshot` expects success for a position without its key. | The old expectation contradicted the promise of `?after=`. The timeout that guards against clones remains, with another hash. By reading. |
| f6d4affc, 84add7e2, 0d31c49a, 7775d1b2 | Four known faults became assertions. | Stricter. The last three were undone. Narrower known faults cover what remains of the first two. |
| 52656482 | The test that asserted the loss of a clone's edit now expects a conflict. | Stricter. Undone. |
| f35e9b62 | `TestCarryReportsTheLossOfAnAbsentTable` no longer requires a lost key. | As strict: it requires the report for an absent key as before, and for every table with entries. The new test of the scan was undone. |
| 84add7e2 | `TestOwnStagedBlocksGetTheirCopyOnceTheDiskHasRoom` allows 256 KiB on a low disk, and counts distinct blocks. | The old limit of 0 was the bug. The test no longer notices duplicate copies, which a refill now writes for the kept ones; the limit on a low disk bounds those. |
| 976f1b11 | `TestSnapshotRemovesAWinnerOnlyBelowTheTimeLimitOfANewClaim` has the real hash of the local write. | The dummy hash described a clone by accident. The expectations are the same. The new test of that commit was undone. |
| 976f1b11, 83dc46b8 | `TestEncodingsAreUnchanged` has a new field and a new message. | Only additions. |
| 6427cd85 | The simulator's model accepts a repeated delete that no client has submitted. | An exemption, but it excuses no loss: the block has one tombstone, of one version that its own ancestors have superseded, below the key's purge limit, at the next millisecond. It does not check that a relay wrote it. By reading; the new test of that commit was undone. |
| 6427cd85 | The syncer's harness passes `IsRelay` to its stores. | As in the product. |
