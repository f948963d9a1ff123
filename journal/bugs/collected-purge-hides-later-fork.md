# A collected purge hid a fork whose writes were later than the purged tombstone

**Found by** the simulator, in seed 370277, and reduced to a scripted test. [The first analysis](unshared-purge-hides-fork.md) has the trace.

**Cause.** One collected purge that the other node lacked counted as an explanation for the absence of any version. So a listing checked none, and neither did a receiver with such a purge.

**Fix.** A purge supersedes tombstones, and those are later than all that they supersede. The summary of the purges now has a time limit above its latest tombstone, which travels with a target.
A version from that time on is checked as in a fleet without purges. A listing names all keys, so it checks all of them and needs no sample.
With correct clocks the limit is at least one `--tombstone-retention` ago, so this covers a clone that has written within that time.

The limit was [rejected before](unshared-purge-hides-fork.md), since it is unknown for the purges of an earlier release and one fast clock can raise it. Both only restore the old behaviour. The guards of the other checks apply: two exact states, and one target.

**Wrong guess.** It does not fix seed 370277. There the retention is a few seconds, and the clone's clock is three weeks behind. The lost version has a raised time 3.9 s below the sender's limit, and the sender's versions are all below the receiver's.

**Cost.** Up to 7 bytes in the key `ap` and in a target, and 2 bytes in each `SnapshotOpen`. A receiver of an earlier release cannot decode the limit, so only one that asks for it gets it.

## What remains

A version below the limit has the same evidence in two histories: it was deleted and purged, or it is on the other branch. Keeping it would revive deleted values in fleets without any clone.

| Option | Why it was not built |
|---|---|
| Derive a limit for the purges of an earlier release from the time of the upgrade | A tombstone from a fast clock exceeds it, and the false fork would make every pruned node inexact. |
| Compare the hashes of all live versions with one dot, since a listing has them | In the seed, the sender has no live version of the lost version's block. |
| A context entry keeps the last count that it accepted without a hash, for the author to check | It changes every context on disk and on the wire, and [the next merge replaces that count](../exact-merges.md#a-lost-write-that-is-not-fixed). |

**Tests.** `TestCollectedPurgeHidesNoLaterFork` is the former expected failure. It and `TestPurgeFromASnapshotHidesNoLaterFork` fail without the fix. `TestPurgedTombstoneMarksNoFork` and `TestUnknownPurgeTimeLimitStaysUnknown` guard against false forks,
and `earlier_release_exchanges_snapshots_with_purges` covers both directions of an upgrade. `TestKnownFaultCollectedPurgeHidesAnEarlierFork` is expected to fail.
