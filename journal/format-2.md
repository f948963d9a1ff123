# Dots, contexts and holes

## Problem

In the first release a block was named only by its hash. A replica that had pruned a block, or taken a snapshot in its place, could not tell
whether it had merged it. A relay had to vouch for every horizon, so snapshots needed two relays, only relays served them, and only tablets took them.
Two pruned tablets could not sync, restored relays stranded the fleet, and a download was discarded when its relay died.

## Decision

A block carries a dot, and a replica keeps the count of each writer's merged blocks. "Is this merged?" is then exact without history, and any two
states can be joined: a version stays if both sides have it, or if the other side's context does not cover its dot.
[The state merge](state-merge.md) has the tests and figures of that join.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a writer new? | At every start, and after a failed fsync | Only after a detected restore: a whole-disk image is undetectable offline, and would repeat dots. The price is one context entry per restart that writes. |
| What happens to the log in a state merge? | A hole is appended, and positions never change | Renumbering the local blocks after the snapshot, as before. It voided every cursor and session, limited the local tail, and made a download obsolete once local writes overtook it. |
| How does a fetch find the common history? | The existing walk from tips, which asks about a hole's heads | Sending the context: it grows with the number of writers, and a usual reconnect would grow with it. |
| How do format 1 blocks get dots? | They never do. A replica keeps a witness: blocks whose ancestors include all its format 1 blocks | A migration block by one relay. It needs a rule for two relays that are upgraded apart and for fleets without a relay, and no state can move until it has arrived. |
| What if a cloned running process repeats a dot? | The writer is marked, and each later block of it counts as a writer of its own | Refusing the second block would lose an acknowledged write. |
| Who offers a snapshot in place of blocks that it has? | Only a relay | A tablet too: its blocks may be the only ones, and the receiver would pass a hole on to the relays. |
| When does a replica take state that it needs? | After 5 s without the blocks from another peer, or at once if it is a tablet with no other source | Always at once: a relay that trails another by milliseconds would lose history, and all its tablets would need state. |
| Does a download stop the fetches? | On a tablet. A ready relay stops them only to install | On a relay too: its tablets would wait for the whole download. The price is that blocks can overtake a relay's download, which is then removed. |

The options in the last column were rejected by reasoning, not by measurement.

## Cost

`go -C bench run . compare --nats none --link loopback --shape fleet --writes 1000000`, on an otherwise idle machine, three alternating runs.
The second row precedes delta encoding.

| Build | Thousands of writes/s | Wire B/write | Disk, MB | Peak RSS, MiB |
|---|---|---|---|---|
| First release | 418 (396 to 434) | 76.5 | 170 | 80 to 83 |
| Format 2 | 340 (320 to 373) | 78.6 | 189 | 85 to 86 |

That is 19% slower where the CPU is the limit. The second row also lacks the AVX-512 hashing, whose [removal](structure.md) alone cost 25% on a
smaller machine, and the two were not measured apart. On a cellular link the 2 B per write are the cost. [dot-costs.md](dot-costs.md) has the cost of dots alone.

## What it replaced

The records of unusable blocks, the holder checks and the two-relay rule, the limits on a snapshot's heads and on the local tail, the discarding
of refused downloads, and the reconnect after an installation.

## Wrong guesses

- "A fork loses nothing." A replica whose hole covers the repeated dot takes the other branch's block for merged. [Guarantees](../docs/guarantees.md) states what remains.
- "Where format 1 makes a join uncertain, keeping both versions only shows a conflict." Replicas then had equal heads and different states for ever.
  A replica now remembers that it has guessed, and takes state again until it is exact.
- "A fetch reveals every hole that the receiver lacks." Staged blocks above a gap answer for the hole's heads, so the gap needs its own check.
