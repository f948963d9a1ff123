# Purges

## The problem

A tombstone stayed for ever, on every device and in every new tablet's download: 2 million of them took 265 MiB. A fleet that closes a few hundred thousand orders a day
has more tombstones than live keys within weeks.

## Options

| Option | Outcome |
|---|---|
| Each node drops old tombstones by itself | Rejected. A late concurrent edit loses on the nodes that still have the tombstone and wins on the others, with equal heads. |
| Drop a tombstone once every device has it | Rejected. One tablet in a drawer stops it for the fleet. |
| A replicated purge, and always a listing of all live versions in a state transfer | Rejected by estimate. A version's name takes about 25 B, so a tablet that was away for an hour would get 50 MB for 2 million keys. |
| A replicated purge with markers, and a listing only for a receiver that may lack a collected one | Built. A small Python model of contexts, markers and collection had held for 10,000 seeds before. |

The context already says that a version is superseded if a peer has merged its block and lacks it. So the merge rule needed no change. What was needed is that a *differential* transfer still mentions the key.

## Decisions

**A marker is a hidden entry among the key's versions.** It has a version, a dot and a log position. The existing machinery then handles it: the test for a changed key, the refresh of finished ranges,
the search for stale keys after a change of sender, and the fork check that expects a later version. A key space of its own would have needed a second iterator in each of those. The cost is that a scan
steps over markers as it does over tombstones. On the wire a marker is a tombstone with a value, which cannot occur otherwise, so saved chunks of the second release still decode.

**The collected purges are named by the heads of a log prefix,** not by a count per writer. A relay draws a writer at each start and each backup, so a count per purging writer would grow without a bound, and it is part of
every target. Heads stay few, and a receiver checks them with the lookup that it has for the witness of format 1. The price is a listing for a receiver that has all those purges and lacks another block of the prefix.
The merged purges [were later named](bugs/any-purge-hides-forks.md) by the last one of each writer, up to 32 writers.

**A listing has no markers, and an empty receiver always takes one.** A new tablet then pays for the live state and the retained tombstones only. It cannot name older purges afterwards, so it lists to its own peers that lack one.

**A listing makes absence meaningful, which a resumed download must respect.** A finished range can be refreshed by a difference only if the two targets agree on the purges without markers, in both directions.
Otherwise it is listed again, and the later layer voids the keys that it omits. One case was nearly missed: a download whose first target is already merged marks all ranges as finished without any request.
If that pass had still counted as a listing, the next target's difference would have removed every unchanged key. `TestListingFollowsAnAlreadyMergedTarget` covers it.

**Age is the relay's time of service,** in samples of the log's length. A version's own time is its author's clock, and a delete from a tablet that was offline is old when it arrives. Downtime does not count, since no
edit can arrive then, and a clock jump counts as one minute. A restore changes the timeline and starts the age again. That also removes the known counterexample of a restored relay, which purges a tombstone whose
conflict the fleet already shows: it has caught up long before.

**The root purges.** No election was needed. A relay that has just started is the root of nothing, so it waits up to 10 minutes.

**The change feed** lists purges apart from operations, since an older consumer would take one for a delete and drop a late edit. For a gap with collected purges the first version answered 410. On a pruning node that is every gap
after the first two weeks, which defeats `gaps=true`. Such a gap now resets the mirror. A cursor cannot prove that it has passed the collected purges, since that needs the ancestry that was pruned.

## Measured

One relay on loopback, with 100,000 live keys of about 270 B, and 2.5 million further keys that were created and deleted in batches of 1,000. That is a twentieth of the target's 2 million and 50 million. One run each:

| A new tablet joins | Bytes received |
|---|---|
| Before the deleted keys exist | 12,029,381 |
| With their tombstones. It took blocks. | 50,095,100 |
| After the purge, which took 28 s on a loaded machine | 12,011,350 |
| After the relay has also collected the markers | 12,014,985 |

Keys that are deleted one at a time have a version each, so their tombstones cost more than these, and so does a listing.

## What went wrong

- A repeated listing asks for some keys again at its end. An installation that ran alongside the download then got keys out of order, and failed with a storage error, in one of 900 seeds of the model.

- The pause between rounds was four times the round's duration, which included the time in which the relay was not current. The simulator's check that every deleted key is purged failed in 13 of 500 seeds.
  An interrupted round now starts again, with a new barrier.
- The first version lowered the purged prefix to the start of the next hole. A relay that prunes has a hole from position 0, so it would never have purged.
- Two shortcuts assumed that a superseded version has a later one beside it: the lookup of a format 1 or forked version by hash in a state merge, and `verify`. Both now consider purges.
- A revert of a late edit restored the value before it, which had been deleted and purged. It now reads the purges of its keys.

## Open faults

Two cases break the promise that a deleted value never returns.

### An inexact node

A version that an inexact node cannot decide is kept, so that no write is lost. Beside a tombstone it was a losing conflict; after a purge it is the value until the node is exact again. The purger cannot prevent that, since a fork can be found
after the purge and makes all earlier blocks of its writer ambiguous. It only declines to purge while it is inexact itself, and skips ambiguous tombstones.

Hiding such a version is not safe. The node has the same state in two histories: the version was superseded by a pruned delete, or it is on a branch that the deleter never saw. In the second it is a late edit, and may be its only copy.

### A reissued write

A reissue is a new version, which a delete of the original does not supersede. The ordinary rebuild is safe: the device first catches up with the relays, and their context covers the original's dot, also after the purge,
the collection of its marker and pruning. `TestRebuiltTabletDoesNotReissueAPurgedWrite` covers that.

The fault was reproduced with a tablet that knew no relay. Its write had reached a relay through another node, and was deleted and purged. The tablet lost its index, caught up with an empty tablet, and reissued the write.
The relay showed the value again once they met. A tablet that had met the relay before waited for it instead, and the value stayed deleted. From reading the code, the same can follow `force-ready` or `drop-staged`,
an original that arrives only after its reissue was written, and an unconfirmed block of a forked writer or of format 1 that a hole may contain.

| Rule | Why it was not built |
|---|---|
| Reissue only after catching up with a relay | Without a relay, an acknowledged write stays invisible for ever. |
| Skip an operation whose key is absent or has a marker | A new key is absent too, and a marker does not say which versions the delete had seen. Both lose a write. |
| Skip an operation that is older than the retention | That loses the writes of a tablet that was offline for longer. |
| Let a reissue name its original's dot, and void it wherever the original is merged | This should be correct for an unforked writer. It changes the block format and the merge rule, for both orders of arrival and for state merges, so it is not a small change. |

The simulator cannot find this fault, since its model takes an accepted reissue for a new write.
