# A journal of a device's own blocks

This replaces [the outbox](outbox.md) and [the copy files](second-copies.md).

## The problem

The record of a device's unconfirmed writes was part of the store that it had to outlive. So it was repeated in five places: the checkpoint, later records,
`OUTBOX`, `LASTWRITE` and `EVICTED`. A confirmation was a commit, so a full disk could not take one back, and `REFUTED` held those that waited.
The known faults showed what remained: a rebuild reordered the outbox, a wipe of a peer left pruned writes uncounted, and a write that had returned an error could be visible.

## The decision

The blocks of a device are numbered, and a peer's confirmation is one number that its next count replaces. The blocks, the runs and the confirmations
are in files that no store owns. [The architecture](../docs/architecture.md#a-devices-own-writes) describes them.

| Option | Result |
|---|---|
| Confirm by count alone | A clone raises the count, and the journal would drop the only copy. The count keeps its hash check. |
| Let a later run confirm the earlier ones | False under a clone. Each run above the relays' confirmation is verified by itself. |
| Sync the log and the journal at the same time | It saves one wait. But after a power loss the journal could have a block whose received parent was never durable, which looks like a loss. Not built. |
| Save each confirmation with an fsync | Two fsyncs for each count, beside those of the writes. A higher one is now written without an fsync: it survives a kill, and its loss only overstates `unreplicated_blocks`. |
| A marker file for a lower confirmation that a full btrfs refuses | The confirmations have a control file of their own instead, which is removed in that case. |
| Keep the log's second copy of large local records | Four copies in all. Writes of 256 KiB took 10.5 to 10.9 ms against 6.9 to 7.6 ms before. Records above 16 KiB now have one copy in the log. |
| A sparse segment for all large frames | Each fsync then changes metadata, and writes of 16 KiB took about twice as long as before. A segment for frames of up to 64 KiB is filled with zeros first. |

## Measurements

`BenchmarkLocalWrite` makes sequential writes of random values on ext4. The two builds alternated nine times, on a machine with a load of about 40 on 32 cores, so the figures are rough.

| Value | Writes after a start | Before, median and best | After |
|---|---|---|---|
| 200 B | 3,000 | 1.32 ms, 0.54 ms | 1.29 ms, 1.05 ms |
| 200 B | 500 | 0.93 ms, 0.70 ms | 1.47 ms, 1.02 ms |
| 16 KiB | 500 | 2.04 ms, 1.50 ms | 2.47 ms, 1.84 ms |
| 256 KiB | 500 | 5.33 ms, 5.00 ms | 6.60 ms, 6.44 ms |

The goal was that no write gets slower, and it is missed. A write has two fsyncs, as before, but a large one writes three copies instead of two, and is about a quarter slower.
In an interleaved test, the second page of a small frame added 6 to 8% to the journal's fsync. The first writes after a start probably pay for the five segments that double up to
256 KiB, each with a directory fsync. Faster growth is untried, and the small writes need a measurement on an idle machine.

## Wrong guesses

- The order of the frames could be derived from the order in which a read finds them. With a damaged first half, two runs changed places. A frame now has its offset.
- The journal made log positions unnecessary. The claims of an upload and the limit of pruning need them, so the frontier keeps those of the unconfirmed blocks.
- A start could merge the journal's blocks and serve. But the log is synced first, so it has then lost visible blocks, possibly of other devices too. Such a node recovers.
- The context could tell which own blocks a new store has. A clone's blocks raise it, and a recovery then carried none of the blocks below that count. It now needs a hash.
- A copy file also protected the received blocks that a repack had joined with local ones. A repack now keeps unreplicated blocks in packs of their own.
- A peer announces a count only when it changes. If it counted the carriers before their run was marked, the count stayed unused, which one case showed in one of five runs. The mark now repeats the request.
