# Staging whole packs

## Problem

Two million blocks above a gap must wait on disk, within a tablet's memory, and 150,000 of them must merge within 5 s of
the gap's return. Staging and merging must be one atomic commit.

## Options

None of the losing options was built; the rate is from an earlier prototype of the store.

| Option | Outcome |
|---|---|
| One index record per block, with an index from parent to waiting child, and a ready queue | A read before each write ran at 23,000 blocks/s, which is 6.5 s for 150,000. A block has 25 to 60 parents. |
| Staging in Pebble with its own WAL, beside the merge log | Two logs cannot commit atomically; tips would need repair after a crash. |
| Packs, with wait edges between packs | Needs an entry per external parent of each pack, and a lookup for each merged block. |
| Packs in arrival order, and one cursor | Chosen. |

A stream arrives in topological order, so one forward sweep merges all of it. Each missing block records the first pack
that waits for it, and its arrival moves the cursor back to there. A pack that fills an older gap while it is itself staged
records that pack too. The ready queue is one integer. A pack that mixes the descendants of two gaps merges in part.

The cost: the return of an old gap re-examines every pack staged since, also those that wait for another gap.

With many gaps that was quadratic, which the simulator showed as a slow seed. The blocks that fill them are staged last, so
the sweep went to the end and back once per gap. It now tries the pack that filled the last gap, or its successor, before it
searches. For 200,000 blocks with 2,000 gaps, on an in-memory disk, one run each:

| The gaps are filled by | Before | After |
|---|---|---|
| one pack each | 4,000,000 steps, 116 s | 5,998 steps, 1.2 s |
| packs of 200 blocks | 2,210,800 steps, 55 s | 204,799 steps, 2.8 s |

The remaining steps in the second row pass over packs that have merged, with one lookup each.

The log record of a commit carries its index mutations, so replay has no staging logic at all.

`missing` and the staged tips are held in memory, with limits of 16,384 and 65,536. They measure the width of the staging
area. A pack that would exceed them is dropped before it is stored, and is fetched again when there is room.

[The first release](first-release-figures.md#promises-under-faults) has the measured times.

## Staged blocks under a snapshot

An installation dropped all staged blocks, since merging one that the snapshot contains would bring superseded versions back. The
audit counted 3,423 of them as received again. There were two cases. Blocks in the snapshot never travelled again, and the checker
miscounted them; `staged_blocks_skipped` now reports them. Blocks above it did: `TestSnapshotDoesNotRefetchStagedBlocks` received 2,000 where it needs 1.

| Option | Outcome |
|---|---|
| No snapshot while blocks are staged | Not built: one gap would cost a returning tablet the whole history. |
| Ask the relay about every staged block | Not built: 2 million blocks take 1,954 round trips and 32 MB. |
| Ask only about the tips and the missing blocks | Not built: it decides only "all" and "none". |
| Remove the contained blocks in ordinary commits, before or after the switch | Not built. Before it, an abandoned download loses them. After it, a new child takes its parent for staged and waits for ever. |
| Sample windows of packs, infer the rest along the links, and rewrite staging in the switch's ingestion | Chosen. |

The result is one bit per block. The ingestion needs block IDs in sorted order, so it reads the staged packs once per 262,144 IDs
rather than holding them all. That is quadratic, and needs no temporary file. It runs before the commit lock is taken, and not at all
when the snapshot contains every staged block. [The first release](first-release-figures.md#staged-blocks) has the times.

## Staged blocks and the source's stream

Staged blocks are not pushed, so the source gets them by another path and sends them again. The tablet therefore restarts its
fetch from the source with its new tips. The first version did so when the other peer's fetch ended. A direct test showed that a
subscriber's fetch never ends: 500 of 500 blocks came twice. The end of its catch-up now counts too.

## A standby's branch under live writes

Only the relay that has merged a branch above a gap can send it, so a tablet fetches it from that standby. In `snapshot-staged` one tablet
had staged nothing after 60 s. A busy tree defers a standby for 20 s, and each cut reduced the offer's age to 5 s. With the age
kept, the next run stopped at 1,503 of 5,000 blocks, since a cut in mid-fetch started that wait again. Such a fetch now resumes without it.
