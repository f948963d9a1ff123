# Filling holes

## Problem

A hole was permanent, and it spread. A tablet that had pruned wrote once offline, and a second tablet took its state and reached a relay first. For that one write, all 12 other nodes
of a test installed a snapshot, and every relay kept a hole even after the author had arrived with the block. Earlier change cursors then got 410 on all relays for good, and no relay could export.
A relay that lost its uplink and took a tablet's state had the same result, and so had one unreadable block on one tablet. A cursor that named a destroyed block got 504 without end.

One mechanism answers the first two: a node can store the blocks of a hole without merging them. It accepts them by hash only, since a clone's block has the same dot as the original.
So a fill must run from the hole's heads to their ancestors, against the order of the log.

## Where the blocks go

Only the last option was built. The others were rejected by counterexamples.

| Option | Verdict |
|---|---|
| The hole's own log positions, from its end downward | Every reader would work unchanged. But a hole's length is an estimate after a fork or with format 1, so blocks may not fit. Later packs record a parent in a hole as position 0, and pruned heads have fixed positions. |
| Forward from the hole's start, through an ordinary fetch | The order is right by itself. But nothing is verified by hash until the end, and it stores neither the top of a hole, which is what an offline write needs, nor the descendants of a lost block. |
| A spool that is written into the log once it is complete | A hole with one lost block would never be served. |
| Positions of their own above 2^63, with the packs in the index | The log, its holes and the state merge stay as they are. Commits, replay and backups come with the index, as for staged packs. The fetch plan runs unchanged on an adapter that shows one fill as a log. Chosen. |

The price is that a rebuild of the index discards the fills. It discards the state of those holes too, so the node needs its peers in any case.

## Order

Reverse arrival order is not always topological. If one child of a block is unavailable, the block arrives through another child, and the first child later gets a lower position than its parent.
Refusing such blocks would let one lost block keep all older history from a relay. So fills tolerate it: a pack ends before a block that it already names as a parent, the receiver stages what
comes early, and the feed defers a block until its parents have passed.

A parent that is not stored may belong to an earlier hole. Stored under the later one, it would be repeated for a cursor between the two. So a state merge records each writer's count before its hole, and the dot
chooses the hole, while the hash still decides whether the block is accepted. The first version gave every format 1 block to the hole that reached it. In the simulator, a hole of one block then took 192 blocks of the
pruned prefix, and listed them after their children. A hole now records whether it has format 1 blocks at all, and the feed pulls a parent forward from a later fill.

Such a block would still repeat for a cursor between the two holes, since the search for covered blocks ends at a covered prefix. If a complete fill in that prefix is shorter than its hole,
the search now continues through the prefix. If the earlier hole is incomplete, no hash can decide, and a fill that is longer than its hole is reported as a gap.

Both searches assumed that a parent in the same pack is stored there. A checkpoint joins packs, so a hole can end within one, and a later fill can take the pruned part if its writer is forked.
The simulator found such a block listed after its child. Both searches now look those parents up like external ones.

## Ancestors that arrive late

A replica that takes one branch of a fork for the other merges blocks without their parents. The whole state merge that repairs it appends a hole whose heads, if it has any, do not lead to those parents.
That hole counted as complete, and the feed omitted their writes without a gap.

Comparing a fill's length with its hole's would detect that without a scan. It was dropped because an inexact replica may count a block twice and passes that count on, so a relay with every block would
be incomplete for good. Instead, that merge reads the links of the log once, and lists the unstored forked parents as missing blocks. A relay then fills them like any others.

The heads of a cursor are equal before and after such a hole, so the cursor also carries the end of the last such hole that it has passed. Without it, a reader with `gaps=true` would get the same gap forever.

A relay whose peers adopt its lineage takes no whole state. One simulator seed ended with such a relay lacking 19 blocks and reporting none. Maintenance now runs the same search when the history
of an inexact node would count as complete, and appends a hole of one position for the parents that it finds. Listing them in the earlier hole was rejected, because readers of the feed have
passed that hole and would get neither the blocks nor a gap. The search still reads the log separately from those for dropped heads and unnamed blocks, which need the peer's context and the keys.

## A hole below a fill

A relay filled a hole with a block whose parent was in its log, so that parent was not listed as missing. It then gave up the repair of the parent's pack.
The new hole missed only its head, which no peer had, while a neighbour stored the parent and 36 more of the 42 blocks. The simulator found that in one of 20,000 seeds.

Dropping the later fills would restore the rule that a filled block's parents are stored or missing, but they may be the only copies. The IDs of the damaged pack
do not suffice either, since a missing block needs its whole hash and its dot. So the commit that adds the hole also lists the parents that the later fills have in it.
The search reads those fills once, outside the commit lock. If the new hole absorbs a filled one with the same end, that fill's record carries the list until its blocks are removed.

## Which blocks travel with a state

A tablet does not know which of other tablets' blocks a relay has. But it prunes only confirmed blocks, so what it stores includes all the unconfirmed ones, and the receiver takes that. It is no more than it would
have fetched from a tablet that had not pruned. Fetching them after the installation would lose the race against two tablets that part once the write is visible, and fetching all of them first could delay
the state by hundreds of megabytes. So the newest 1 MiB comes first, and the rest follows.

The first version let those fills escape the retention budget, and 4 of 500 simulator seeds failed I11. They are now dropped at twice the budget, like other unconfirmed blocks.

## Speed

A relay filled a hole of 3 million blocks from another on loopback, while that one wrote ten times a second. Each row is one run, on 32 shared cores, so the load explains part of the difference.

| Duplicate check | Load | Time | Peak RSS | Write visible on the filling relay, p99 |
|---|---|---|---|---|
| Two index reads per block | 120 to 250 | 193 s | 312 MB | 151 ms |
| None for a block with a parent that is neither stored nor missing | 50 to 110 | 37 s | 103 MB | 54 ms |

The reads were 71% of the relay's CPU time, under the commit lock. The transfer took 161 MB, against 160 MB for the same blocks as a catch-up. A new relay then fetched the filled hole as blocks in 4.3 s,
and the whole feed took 4.3 s against 2.6 s from a log. One pack per round trip keeps a fill behind live traffic; by calculation it carries about 6,000 blocks a second at 100 ms.

## Gaps in the feed

Where blocks are gone, the state still has the live versions that they wrote, and an installed version has its hole's stamp as its position. One scan finds them. What they superseded is unknown,
but versions only grow, so a mirror that keeps the greatest one is right. The cursor then takes the missing blocks as heads.

A missing block's parents are unknown, so the search for what a cursor covers stopped there, and would have repeated the whole history before it. A state merge therefore also records the heads of the
log prefix that ends with its hole.

A relay cannot know that no node has a cursor's block. It answers 410 once every connected relay has denied it, and never while it is cut off from relays that it knows.

## Order under a fork

The simulator found two more faults of the traversal, both after a clone.

| Fault | Cause | Fix |
|---|---|---|
| A filled block preceded its parent in the log. | A count had covered the block, so its child was merged before that parent. Only filled ancestors were moved forward. | Ancestors that are later in the log are moved forward too. |
| A block was listed twice. | A fill follows hashes, and took an ancestor that the state lacked. The node later merged that block. | It is listed at its log position only. That costs an index lookup per filled block, and only in a store that is inexact or knows a fork. |

Refusing the later merge would avoid the second copy, but the state needs that block's writes.
