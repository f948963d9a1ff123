# Finding and scheduling what a peer lacks

## Problem

A fetch must send exactly the blocks that the receiver lacks, after any cut and from any peer, without a walk that lives
in memory. A reconnect happens every few seconds, so its cost must not depend on how far behind the receiver is.

## Who walks

| Option | Outcome |
|---|---|
| The receiver walks down from the announced heads, a block per request | Rejected by arithmetic: 150,000 levels at 100 ms is 4.2 hours. |
| The receiver samples its own DAG to find a common base, and the sender then walks | The first plan. Not built: the receiver would have to traverse its staged blocks, which have no positions, and a relay that is 2 million blocks ahead of a tablet would sample its whole log to fetch three writes. |
| The receiver lists its newest blocks by short hash | Not built: a tablet with 200,000 offline writes lists 3.2 MB on every reconnect, which a 50 kB connection never finishes. |
| The sender samples its own log, and the receiver only answers "stored?" | Chosen. One traversal, on the side with a link index. The receiver's `missing` list makes both inferences exact across gaps. |

The usual walk marks two colours downwards until only common blocks remain. That visits every block that the receiver
lacks, on each reconnect. The log therefore records the heads of a prefix every 256 blocks. The walk starts at the
receiver's tips and ends at the first prefix whose heads are all marked; what lies above is planned lazily, 8,192 blocks at a time.

A missing block defeats that early stop, since the walk has to reach it. A shortcut was considered: jump from a marked
prefix to the one just above the highest missing block. It is wrong. A block below the jump whose only unblocked child is
above it stays unmarked and is sent twice. The walk runs in bounded steps instead, so that keepalives pass.

## Retrying a gap

The first plan was a probe with backoff. With 200 peers that is 200 messages per interval, and the backoff adds to the time
to converge. A standing probe replaced it: the receiver names its gaps once, and each peer checks its own disk twice a second.
The probe with backoff has since returned, for fewer peers; see [gaps.md](gaps.md).

## Overlapping fetches

| Option | Outcome |
|---|---|
| One fetch at a time | 67 tablets that lose a relay would reconnect one after another, at a round trip each: 6.7 s at 100 ms. |
| List every block by ID before sending it | 16 B per block, and hundreds of peers list the same branch. |
| A token for large catch-ups, claims by ID for small ones, and neither for a tablet's own writes | Chosen. |

Time slices alone would switch between two relays with the same history every two seconds, at two round trips each. So the
holder is first asked whether it has the other peer's heads, and keeps the token if it does.

## Wrong guesses

- "Once a fetch has caught up, every new block is new to the receiver." Not after a change of relay: the tablet can be
  ahead of its new relay, which then gets those blocks from a third node and pushes them. The scenario `head-never-served`
  showed 1 duplicate in 512 blocks in one run. The sender now keeps its plan for as long as one of the receiver's tips is
  unknown to it. The scenario then passed 12 runs of 12.
- "Blocks that merge from staging are live blocks." They would all be pushed back to the peer that served them. Blocks
  from staging or from a catch-up now end the other follows, which restart from fresh tips.
