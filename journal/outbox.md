# Which of my writes has nobody else?

## The problem

Five mechanisms answered that by log position: the copy files, the orphan files, a mark on salvaged blocks, the upload meter and a confirmation query.
A salvage changes the positions, and a state merge bypasses them. A review and 10,000 simulator seeds found these results:

- A second salvage counted unconfirmed writes as replicated, and salvaged writes had no upload age.
- A salvaged node served without intact writes, as long as any peer seemed to offer their parent.
- A destroyed last write had no descendant that would miss it, and was not reported.
- A write was queried only after it had been streamed. A full node could not fetch, so it never had equal heads, and never pruned.
- A peer that had pruned one branch of a fork confirmed the other by dot, and the write was lost.

The simulator hid the second and third. It forgot a node's writes at a salvage, spared second copies, and always added a write above a destroyed one.

## Where the outbox lives

| Option | Result |
|---|---|
| A file that each write appends to | Rejected: [a second fsync](second-copies.md) takes a write from 300 to 550 µs. |
| The last dot in a fixed sector, under the write's own fsync | Rejected: a crash can save that sector alone, and a torn write would then be reported as lost. |
| One entry per writer in the frontier, and traces of it outside the index | Built. A write does no further I/O. |

The traces are a file at each checkpoint, the local records, the header of a record whose payload is destroyed, and the next record, which repeats the last write's name.
Joining entries is commutative and idempotent, so a salvage needs neither an order nor a cursor.

The copy files and the orphan files remain, as storage without decisions of their own. One directory of own blocks could replace both. But a repacked pack also has received blocks,
so such a directory could not restore it in place. It was not built.

## Confirmation

| Option | Result |
|---|---|
| The count and check as a field of `Announce` | `?wait=relay` needs one at once, with its heads and with an index read at the receiver. |
| A message of its own, `Counts` | Built. A write no longer sends a query, and a reconnect confirms without a fetch. |

The first version read the latest count, which is never durable under a steady upload. A count is now read once, and sent when its fsync has ended.

A higher count for an earlier writer is usually a restore. The first version accepted the peer's answer by dot, and a seed lost writes: a clone had restarted before it met a pruned relay.

| Option | Result |
|---|---|
| Always mark a fork | Rejected: an ordinary restore would make every pruned node inexact. |
| Check the author's state after the merge | Rejected: the sender omits the keys that it believes the author to have. |
| The query carries the latest keys and times, and an older version on the peer proves a fork | Built first for every disk. It proves nothing if the peer has later versions, and a confirmed writer is never queried. It then served only a disk that was known to be restored, and is now removed. |
| Pruned nodes keep a check of every block | Rejected: 4 bytes per block for ever, and each state merge would have to carry them. |
| Require the hash, and mark a fork without it, unless the disk is known to be restored | Built, and then made the rule for every disk; see below. |

No rule can be exact. A restarted clone and an undetected disk image have the same disk, and their pruned peer can have the same state. The last option errs towards a fork, which
costs whole-state merges and may leave conflicts, but loses no write. The author applies it where its versions would be dropped: when it compares contexts before a state merge.
That also covers writes that were confirmed before their holder pruned them, so the outbox keeps confirmed entries. A reference with the sequence number 0 asks for the hash, and needs no new message.

A false fork makes every pruned node download a whole state: 420 MB on each of 4,000 tablets. A real disk image whose first peer was a pruned tablet showed that, as did 4 of 10,000 seeds.

| Option | Result |
|---|---|
| Refuse the tablet's state until a relay answers | Rejected: a restored tablet could not catch up at a site without a relay. |
| Mark the fork only if the merge drops a write that no relay has confirmed | Rejected: a fork of two confirmed branches drops nothing, and would stay hidden. |
| Keep the unproven versions until the answer | Rejected: an ordinary restore would show false conflicts, and only a whole state removes them. |
| Merge, record the missing proof in the outbox, and ask a relay | Built in commit 050638a, and removed. The disk image caused no fork if the sender was a tablet. But by reasoning, a clone then loses its losing conflicts if the relay gets the other branch only as state. |
| Mark the fork before the merge | Kept as the last step. It costs downloads, and loses no write. |
| Before that, ask every connected peer and its upstreams for the proof, and merge nothing meanwhile | Built. It is right for an image and for a clone, needs no stored state, and delays a real fork by one retry of the download. |
| Accept a live version of the author's last block in the sender's state as the proof | Rejected: a state merge above that block can have brought the other branch's count, and left the version live. |
| Let peers remember each device's count of its writer, so that fewer images go undetected | Rejected: a reverted machine has the same name, so more clones would count as restored, and that rule can lose writes. |
| Accept the count, and reissue the versions that it drops | Rejected: an image would get false conflicts for good even beside a relay with all history, and a clone's fork would stay hidden. |

Seven of 20,000 seeds failed through a false fork, with three different messages. In three, the peers' marks were only a second or so older than the blocks that they had,
so a recent image passed for a restart. In others the nodes that remembered the mark had lost their disks too. The query removes the fork from two of the seven.
In the other five, no node that it reaches has the hashes.

That remainder cannot be decided. An image can end at any of a writer's n blocks, so a peer needs information about each of the n hashes to recognise it, and a pruned peer has one.
The simulator had required that no node is inexact without a clone, which no rule can meet together with "a clone loses no write". It now derives the undecidable case from its model,
and then applies the checks of a real fork to that writer alone. In return it fails every other false fork at once. Before, one passed if any machine had been cloned or no node became inexact.

The next 10,000 seeds showed two more causes of a mark on a writer that was not cloned, both beside a real clone.

| Cause | Why the mark stays |
|---|---|
| A write failed, the machine was cloned, and a salvage on one copy found the discarded block. The other copy then saw a count above its last block. | That copy is in the position of a disk image. Recording each discarded block would need a write to the disk that has just failed. |
| A hidden fork made a node skip ancestors of other writers, and their next blocks left gaps. | The node cannot tell which writer has forked, since the gap can appear any number of blocks later, and a count cannot name a block after a gap. |

## Restored disks

A disk that was known to be restored accepted a pruned peer's count if that peer had a later version of each sampled key. Three of about 40,000 seeds confirmed
a write that no other node had. Each had both a machine snapshot and a rollback: a reverted machine is a restored disk and a fork at once. A few busy keys always have later versions.
The sample would also be wrong once tombstones are purged, since an absent key then proves nothing.

| Option | Result |
|---|---|
| A larger sample | Rejected: it passes whenever every key was overwritten, whatever its size. |
| Accept the count only for entries that a relay has confirmed by hash | Rejected, by reasoning: that relay can prune the branch and take the other one as state, and then only the author can notice. |
| Require the proof by hash on every disk | Built. It removes the sample, its wire field, and the restored flag of the outbox. |
| With that, end the writer at each backup | Built. Otherwise every old backup would mark a false fork in a pruned fleet. It costs one context entry per backup that is followed by a write. |

The price is that a detected image of a running node now marks a false fork as an undetected one does, if no node in reach has the hashes.
The same holds for a salvaged disk that has given up blocks which a pruned peer counts.
In 500 seeds with constant pruning and frequent restores of images, 43 marked a false fork, against 12 before. All passed on both builds.

A salvage used to set a flag that turned off the author's check of lower counts by hash, even if every block had merged again. The entry now counts the
blocks whose hashes the index has. This was a wrong guess at the cause of a failing seed, but a scripted test shows that the flag did hide a fork.

## Cost

A lone `Put` among 1,000 keys took 437, 467 and 772 µs before, and 397, 396 and 658 µs after, in alternating runs on a heavily loaded machine.
Other changes lie between the two builds, so this shows only that it is not visibly slower. It makes one more allocation, 108 against 107.

## Wrong guesses

- Any block with a dot of the outbox was taken for a salvaged own block. A clone's branch then counted as unreplicated, or confirmed the real one.
- An entry was dropped once a relay had confirmed it, although an older entry still held the confirmed position back. Its writes stayed unreplicated.
- A peer cannot name a forked block in its hole, so the query never ended. It now also names the heads above the block, or their digest.
- A reissue was thought to be final. A second rebuild found the originals in the damaged segment, and revived superseded versions. Truncated entries now stay.
- The truncation followed the removal of the staged blocks. A damaged index failed that removal, and the next rebuild reissued the writes again.
- Only the reissue removed the staged originals. A second salvage can read them before the record that truncates their entry, and they then stayed staged for good.
  The removal of the orphan files now checks the staged tips against the outbox, which also covers a crash between the truncation and the removal.
- A truncated entry of a forked writer was confirmed by its last merged block, which can be the clone's. Only the heads confirm it now.
- A query named the heads of one moment for good, although a peer with a legacy horizon may never recognise them. It is now repeated after they change.
- A peer that had the author's last block by hash was taken to have verified its count. A state merge above that block may have brought the other branch's count.
- Own format 1 blocks that neither the node nor its peer could name in a hole were all reissued. Those below a merged own write are its ancestors, and now count as merged.
- A reference without a dot was taken to ask for the hash. A peer also finds it among the IDs that it has recorded as pruned because a count covers their dots.
- A resumed reissue looked for its earlier blocks only among the live versions, and revived those that a peer had superseded since. It now reads them from the log.
- Asking a peer about each forked orphan was built and removed. The state of an exact peer names those blocks before the node decides.

## Evicted writers

The outbox is copied on each write, so it keeps only 16 confirmed writers. In one of 10,000 seeds, a failing disk made a cloned relay draw more writers than that.
It then took a state that counted its clone's longer branch, asked for no proof, and no node ever learned of the fork.

| Option | Verdict |
|---|---|
| A higher limit | Each restart draws a writer, so any limit is reached during a long partition, and every write pays for it. |
| An index key for each evicted entry | Built. The commit that evicts the entry derives the key, and a state merge reads it only for a writer whose counts differ. |

## Reissues on an inexact node

Four of 20,000 seeds reissued writes whose ancestors every relay had. In each, a clone had lost its index and then taken an inexact state, and no node in reach was exact.
The hole of such a state may contain a forked block without naming it, so the node's own forked blocks were unplaced, and it reissued them.

Merging them regardless was considered and not built. A block that the hole does contain would revive the versions that other devices have superseded. It would also get a later log position than its
children in the hole, and the duplicate check assumes the opposite, so one of those children could merge twice. A reissue has neither risk, and keeps the times of the originals.
Proving the block's absence from the state, where a key has no version as late, fails for any key that was written again.

So the reissue stays, and the simulator accepts it only if the node is inexact, has a hole, and the original is or waits for an unmerged block of a forked writer.
The one avoidable case is closed: the node waits for the state of a connected exact peer, which names those blocks, as it waits for an offered ancestor.

## Limits

- A fork whose holders have all pruned it is found only by the author of the shorter branch. After a rebuild of its index, it knows only its last 16 confirmed writers.
- An image of a running node's disk marks a fork that does not exist if it takes state from a peer that has pruned its last block, and no connected peer or upstream of one has the proof.
  Every node that has pruned that writer then takes a whole state.
- A proof shows that the writer continued, like a merged successor, but not that the sender counts the same continuation. An image that also has a clone can overlook that fork.
- A rebuilt device that is inexact reissues a write whose parent is a forked block in its hole, since it cannot name that block.
- A pruned device that loses its index, has not written since its upgrade, and reaches only peers with a legacy horizon, reissues its stored format 1 writes. Superseded ones return as conflicts.
- If a clone has a shorter branch than a destroyed one, its blocks pass for the destroyed ones, whose hashes are gone. The loss is reported with too low a count.
- A node that an operator forces to be ready serves at once, also without its staged writes. It reissues them once it has caught up with a relay.
