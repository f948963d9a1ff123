# Forwarding between datasets, and the feed of all datasets

## The forwarder

A running fleet must split by key prefix. A tablet that was offline then uploads edits to `default` after others have edited the same keys in the new dataset. Such an edit must merge or conflict, and supersede nothing.

| Option | Result |
|---|---|
| Read the feed, and put each value | By reasoning: a late edit supersedes every newer one. |
| The first design: a replica of the destination in `upload_only`, after a patch `{}` of each document | Not built. It needs an enrolled device, a directory and a saved cursor, and it writes to the source. A put has since begun to drop stamps, so documents would no longer merge. Each copy gets a new time, so a late edit would win against newer ones. |
| Carriers without an origin dot, written by the relay that holds both datasets | Chosen. A carrier keeps the version, author, time and stamps, so both datasets have the same origins and order. Repeating one changes nothing, so there is no state to lose in a kill. |

The forwarder compares states, and uses the feed only for the names of changed keys. Replaying the feed's operations would copy all history, and a gap has no superseded versions.
A version of the destination counts as superseded only if the source has its name or its block. Otherwise it stays as a conflict.

Two first guesses were wrong:

- "A repeated carrier is harmless everywhere." That holds only for a replica that has the first carrier's record or the version's name. A relay that had taken a snapshot and filled its hole brought back a value that had been overwritten 40 times.
  `TestForwardOnARelayThatTookASnapshotRevivesNoValue` fails without the fix, which also counts filled carriers, and waits for the fill. A relay that keeps no history still cannot tell. Skipping such versions there would drop late edits, which is worse than a conflict.
- "Let the winner supersede the stale versions." If only a loser has changed, that repeats the winner, with the same effect on a tablet that has forgotten its name. A new version now does it. This one was found by reading.

In `cases/datasets/killed_forwarder_resumes.py`, 16 kills of the command and 8 of the relay left all counters of 20,000 keys exact, and a further run wrote nothing.

## The feed of all datasets

One `Changes` per dataset exceeds the limit of 256 feeds, and each may hold a pack of 8 MiB. One goroutine for all would stall behind a dataset that waits for a fill. So each dataset has a goroutine, and takes one of 8 turns for each pack.

A combined cursor on each line would be about 40 kB with 600 datasets, by computation. Each dataset has its own cursor lines instead, and the combined one starts and ends a response.

`BenchmarkFeedOfAllDatasets` ran a depot and a head office with 600 datasets each in one process, on three cores of a busy machine, at 2,492 writes/s:

| Data directories | Lag at p50; p99; maximum, in ms |
|---|---|
| tmpfs, three runs | 2; 535; 991, then 2; 802; 1,225, then 26; 2,025; 2,678 |
| One virtual disk that other jobs shared | 17,707; 30,285; 31,155. A second run, at a load average of 300, did not end within 150 s. |

In the first run on disk the feed took 1.9 of 130 CPU-seconds, and system calls 53. Each write needs an fsync of its own dataset on both relays, and the writers could not keep their schedule.
So the limit is probably the disk's fsync rate, which 600 logs cannot batch. That run did not separate the lag before and after the depot's fsync.
