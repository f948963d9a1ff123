# Datasets, statements and leaving

Every tablet received, stored and could delete everything. A dataset per depot fixes that if one node can hold several, and if something says who holds which.
Each dataset is a replica of its own, so the sync core does not know about them. This file records the decisions around that.

## Statements are a set, not a dataset

The first plan kept descriptors and grants as keys of an internal dataset, `_fleet`.

| | A dataset | A set of signed statements |
|---|---|---|
| Creation | Needs a genesis, and two relays can each write one | None |
| On a wiped or restored relay | Unreadable until it is ready, which may wait for a device that the grants would exclude | Usable from the first frame |
| A deleted key, or a revert | Must be ignored or repaired | Cannot be expressed |
| Tablets | Need a second mechanism, since they must not get 30,000 grants | The same messages, filtered |
| Over 60 relays | Needs a topology of its own | Needs a topology of its own |

The highest serial number wins, so statements need no causal history. We chose the set. `_fleet` remains as the name of the connections between nodes that share no dataset.

Relays announce serial numbers and ask for what they lack. Pushing whole statements saves a round trip per hop, but a bulk grant would then reach a head-office relay once from each of its peers.
We computed that, and did not measure it. Equal sets of 30,000 grants exchange 18 bytes per connection, and one change takes under 200.

Connecting relays only to their seeds makes the usual seed a single point of failure for revocations, once relays share no dataset. So each relay also dials the relays at doubling distances on a ring.

A control file rewrites its whole record four times, so the grants are divided among 16 of them.

## Leaving is signed twice

A relay must accept the uploads of a device that has lost write access, and must stop at some time. The grant therefore says `leaving`, which the fleet directory derives from the previous grant, and the device signs a departure.
Without the departure a former relay would be awaited by every wiped tablet for ever. Treating `leaving` as gone instead would skip a device that may have the only copy.

The order is check, erase, sign. With the signature first, a directory without rights could be either a finished upload or an old backup with unsent writes, and a marker file would have to tell them apart on a full disk.

The plan was to pass `WaitUntilCurrent` in the mode `full`. That downloads the backlog of a dataset that is about to be erased, and never ends on a full disk. A leaving node now only uploads.
That also freezes a leaving relay's heads, which live writes would otherwise outrun.

## Readers

A filter that drops a reader's announcements hides it from the status and the fleet view, and gives it no mark. A filter that only empties them makes it a ready peer without heads, from which a half-joined node would become ready.
So its session records the announcement for the device table, and otherwise behaves as one that has not announced. New code that waits for a peer's blocks then skips readers by default.

## What we got wrong first

- A device whose grant did not name a dataset counted as excluded from it. A relay that is restored with old grants would then not wait for a holder that was granted later. Grants now keep their former datasets, and only such a record excludes.
- A reader recorded its sessions with relays like any tablet, so a wiped relay waited for every reader, and then dropped the answer.
- `--force-ready` applied to a dataset that was granted later, which would have served its first block.
- Any relay that was not leaving could confirm a departure. A test of random changes found that the only ready relay then left while its successors were joining, and they never became ready.
  The same test found that a returning tablet waited for holders that had left, since nobody told it of their departures.
- Idle CPU seemed to be wake-ups. Half of it was the daily scrub, which starts a minute after a start and ran at the full rate in each store.

## Measurements

A tablet with 8 depots, in `bench datasets`. Each row is one run on a loaded machine, for a new tablet and for one that was away for 12 hours.

| Build | Peak MiB | Idle % of a core |
|---|---|---|
| Store limits / 4, turns, 4 MiB more per dataset; with cgo | 138, 143 | 1.5, 0.7 |
| 3 MiB more per dataset; without cgo, as released | 108, 109 | 1.6, 1.0 |
| An unchanged store is maintained every 4 s | 111, 111 | 0.9, 0.6 |

The live heap after a catch-up was 23 to 47 MB, so the soft limit decides the peak, not the datasets. We therefore built no shared slot for value copies.

## The head office

The feed of 600 datasets lagged by 15 to 30 s on a disk, and we guessed that the head office needed one group commit for all datasets. But that benchmark puts the depots' relay on the same disk, with two fsyncs for each write and one writer per depot.
With the depots on tmpfs and the head office in its own process on the disk, the unchanged product had 1.4 s at p99 with 1,000 orders in each, and 1.5 s with 10,000. So we built no shared commit.

| Share in the profile of that run | CPU | Heap | Decision |
|---|---|---|---|
| Edits that no tablet asks for | 21% | 25% | An unlisted relay starts its encoder only once a descriptor names it. That took 1.68 to 1.39 cores and 4.1 to 2.8 GiB, in one run each. The p99 did not improve, and the head office's own writes leave as whole values. |
| Watermarks | 13% | | Kept. A longer interval would widen the window in which a rollback goes unnoticed. |
| The fsync of the log | 10% | | Kept |
