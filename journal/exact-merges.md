# Exact state merges

[The state merge](state-merge.md) guessed where a context cannot name a block, flagged the replica, and corrected the guess in later merges. This entry records what replaced that.

## The problem

Three upgrade runs with real processes showed it: superseded versions that stayed as conflicts on every node, a count that was inflated so that a wiped tablet never served again,
and a tablet that revived versions from a peer whose blocks it all had. Nine of 53 random upgrades ended with superseded versions live. In the simulator, 11 of the 30 failing seeds
came from one cause: a forked or format 1 block in a hole looks unmerged, and each caller had its own inference for that. Two aids hid more. The simulator told pruned nodes of
forks, and accepted any superseded version of such a block. Without them, 8 of 600 and 5 of 400 seeds failed.

## Options

| Option | Result |
|---|---|
| Epochs: an upgrade or a fork converts the fleet to named live versions | A model of sets passed 60,000 seeds. Rejected: every fork converts all nodes, and earlier history stops replicating. |
| A seal block that ends format 1 | Rejected. It waits for the last relay, and cannot classify what existing holes contain. |
| The sender marks each version whose block the receiver has | Not built. Shared chunks cannot carry marks for one receiver, and the receiver can decide the same from its own log. |
| Refuse a merge without a proof, and let a relay resolve it | Chosen for format 1. |
| Take the whole state of an exact peer once, and otherwise keep both sides | Chosen for forks, with lineages added. |

The receiver's own log replaces the marks. A version that is live at the sender and not at the receiver, although the receiver has its block, was superseded by a block
that the sender lacks. If the receiver stores all those blocks, it lists what they supersede. If it does not, a relay first takes its state, which the relay decides from the
ancestors of the tablet's legacy horizon, and the tablet's next download has a base that covers its holes.

## Why lineages

"Otherwise both sides' versions stay" does not make nodes agree. Two inexact nodes can have equal heads and different states, and nothing then starts a merge.

| Option | Result |
|---|---|
| Merge again after each change of a peer's state, as before | Rejected. Nothing durable says that two nodes agree, so an inexact relay would take the whole state of each tablet at each connection. |
| Write a block after each guess | Rejected. Peers fetch it as a block, and keep their own state. |
| A durable number that nodes with one state share, with a total order | Chosen. A node adopts a preferred lineage, and draws a higher one only if it kept something that the peer lacks. |

An adopting node does not use its own knowledge to drop a version of the peer, except for blocks that the peer has yet to merge. Otherwise two nodes would correct each other for ever.

## What the model and the simulator found

`TestModel` no longer tells any replica of a fork, and forces merges in a quarter of its seeds. It requires the exact count and state of every replica that calls itself exact.
The first version failed 5 of 200 seeds, and the second 15 of 1,200, of which 8 were faults of the model's own bookkeeping.

| Found by | Fault | Fix |
|---|---|---|
| Model | An exact replica with all format 1 blocks stayed exact after a merge from an inexact peer, and kept a version that both had and a new block had superseded | It stays exact only if the merge adds no version beside such a one. |
| Model | The answers about format 1 blocks were those from before a block arrived | The installation is discarded before the questions are repeated. |
| Model, simulator | Replicas of one lineage had different counts or heads | A higher count or a dropped head draws a new lineage. |
| Simulator | A node with a refused state fetched and dropped the same 1,000 blocks twice a second | Its fetch requires a verified horizon, and an unchanged pair of nodes does not repeat a refusal. |
| Simulator | A salvaged node merged a format 1 block twice, since its witness denied a block in its own hole | The answer says "unknown". |
| Simulator | A node that had merged above the hidden branch saw a skipped sequence number of another writer, and stayed exact | That makes it inexact. |
| Simulator | A node named a stored block whose versions a merge under the hidden fork had dropped, so its peers dropped them too, and a write was lost | It names only blocks after its last hole. |
| Model | A download failed for ever on a version whose dot was that of the receiver's last block of the other branch | That version marks the fork. |
| Model | A node dropped the head of a stored branch under the hidden fork, and adopted an exact state without it, since only its heads were asked about. The blocks then counted as merged | A whole merge compares the log with the exact peer's context, and restores such heads. Restoring them when the fork is marked would have to guess which heads have a child in a hole. |
| Simulator | A node adopted an exact state that lacked a version, and kept that block's name in its context. Its peers then dropped the version as superseded | An adoption lowers the context of the base to the peer's. Staying inexact instead would repeat the download for ever, since no head tells the peer what it lacks. |
| Simulator | An inexact node fetched and dropped the same blocks on each short connection, while it downloaded another peer's state | A new connection to such a peer delays its fetch during a download. |
| Fixtures | A write whose new writer equalled a forked one was dropped and acknowledged. Only a constant random source can cause it. | The write fails. |

## Wrong guesses

- "A node that stores every ambiguous block is exact." A later state merge may have brought a descendant of the other branch, so those blocks must also follow its last hole.
- "A node with all history can merge any tablet's state." Not if the tablet's legacy horizon has blocks that the node lacks: a denied block may be one of their ancestors.
- "A block that reveals a fork can merge in the commit that marks it." Its parents were classified by the count, so the pack is ingested again.
- "A refusal stops the traffic." It stopped the snapshots. Each side still fetched every 8 s, and with 256 heads that took 1,367 B/s per idle link in the simulator.
  Pausing the fetches only on the refusing side left 16 of 28 in a test, since the other side's fetch fails at its legacy horizon and looked like a disk error. That end now has a reason of its own.
- "A relay must wait for every device in its table before it prunes format 1 history." A relay that a peer has only named never gets a report if only tablets connect the two,
  so the wait never ended. Forwarding reports through tablets would add a protocol for a rare topology. Such a relay is now ignored: it keeps the history for the devices that it knows.

## What remains

Until a fork is found, a count still covers both branches; only a hash for every pruned block would close that window. An exact node that must take an inexact node's state becomes
inexact, and then so do its peers. A new device that holds part of the format 1 history, and reaches only peers with a legacy horizon, waits for a relay or for `finish-upgrade`.

## Restoring the versions of stored blocks

One of 10,000 simulated runs lost a write whose author survived. The author of the longer branch saw its own count and check on a peer that had dropped
its versions for the shorter branch, so it dropped them as well. It still stored those blocks, and now restores their versions once the fork is marked.

| Option | Result |
|---|---|
| Mark a fork when a dropped version has no later one at the peer | Not built. A later concurrent version hides the fork. |
| Restore during the next whole merge | Not built. The node with the preferred lineage never merges. |
| Restore in a commit of its own, which also names the blocks and draws a lineage | Chosen. The names record that it is done, and no hole inflates the count. |

The node cannot tell such a version from one that a block in its hole has superseded, so that one returns as a conflict until an exact state is adopted.
It also failed at every attempt if the pruned prefix ended inside a pack, since it listed pruned blocks and could not read their values; one of 1,000 seeds of `TestModel` showed that.
The first version restored no heads. A peer then dropped its own head for the branch, since the context named it.

## Health after a fork

Five of 5,000 simulated runs reported `current` on a node that lacked a branch. The check now excuses only a node that does not know the fork yet, since a wider exemption hid three faults:

- The lag had dropped an announcement because a count of one branch covered its heads on the other, and an idle peer does not announce again. Each new fork now restores the peer's latest announcement, with the age of the connection.
- An inexact node can have a peer's heads without their ancestors. It is now behind while a peer that downloads has another lineage. Comparing only with preferred lineages failed in a later run, since a peer
  with a lower one may have had the branch. The cost is that a peer with a full disk, which adopts no lineage, keeps an inexact node from being current.
- A whole merge dropped every local head that the peer had merged. An inexact peer may know that head by its hash and have dropped it for the other branch. A head now stays unless the peer's context counts it, as a version does.

## Two lost writes under a hidden fork

Two of 20,000 simulator seeds ended with an acknowledged write that was live on no node. A log line at the removal of the version showed two causes.

**The sender claimed the base by the count of the other branch.** The receiver's head had sequence number 17, and the sender had pruned 408 blocks of the clone. The receiver took its whole log as the base,
and dropped a version of its own writer, which had never forked and of which the sender counted 3 blocks out of 16. No later repair can undo that, since the context counts the block and so says that it is superseded.

| Option | Result |
|---|---|
| Let a context entry overrule the base | Not built. An absent entry means either "as in the base" or "no block at all", and the second is usual for a writer that began after the clone. |
| Accept only a base that the sender knows by hash | Not built. Adoption and format 1 merges need a base at a pruned sender. |
| Always send the whole context | Not built. It costs about 10 B for every writer that the fleet has ever had, in each snapshot. |
| Compare the block counts | Chosen. It needs no wire field. The counts give the number of local blocks that the sender lacks, and the log after the base must store that many. Otherwise the download repeats the context without a base. |

The check marks no fork, because a count that an inexact node has inflated fails it too. A false alarm costs one whole context. It does not cover blocks of format 1.

**The author accepted a lower count by its dot.** A tablet had confirmed 1,298 of a clone's blocks, lost its index, and come back with 1,168 blocks of the other branch. `VerifyCount` compared hashes only above the
confirmed count, and `Compare` accepted any pruned dot. The rule that an author verifies by hash has moved from the first to the second, which confirmations and state merges both call.
An author that has rebuilt its index no longer has those hashes, and still accepts the count.

For that author, and for every other node, the merge itself now looks for one more proof. Only a later version supersedes, so a sender that counts a local version's block
and has only earlier versions of the key must count another block with that dot. No seed needed this. It cannot save a version that loses to a later one of the sender.

## Writes under a hidden fork

Four of 20,000 simulated runs failed on a write by a node that had taken one branch for the other. The write descended from the other branch, and did not name
that branch's version of its key. In two runs an exact node then had a conflict that the model lacked, and in two the write's time was not the expected one.
The model had assumed that a write supersedes every version among its ancestors. The store was right: no client had seen that version.

| Option | Result |
|---|---|
| Refuse writes on an inexact node | Rejected. In one run the write came half a second before any node knew of the fork. |
| Supersede by ancestry, or write a correcting block later | Rejected. Both remove an acknowledged write that nobody has seen, and ancestry needs the pruned history. |
| Keep the version as a concurrent edit | Chosen. It is what the store did, and all nodes agree on it. |

The simulator now records the versions that each write's condition sees. It fails a write that has missed a live one, unless a hidden fork affects that key on that node.

In a fifth run, the block that superseded a version was damaged when the node restored that version, and `verify` reported the conflict after the repair.
Delaying the restoration until the repair was rejected, since pruning could meanwhile remove the only copy of a dropped version. A damaged block is treated
like one in a hole, and `verify` accepts a superseded version of a forked writer on an inexact node.

## A legacy horizon that the sender has only in part

In one of 20,000 simulated runs, a relay that was catching up had one of the two heads of a tablet's legacy horizon. It could not verify the horizon, and so ignored both heads.
The tablet denied a format 1 block that it could not recognise, the relay took all its descendants for absent, and sent about 440 blocks up to that very head.
Each head that the sender has now settles its ancestors. Under an unverified horizon, a denied format 1 block also implies nothing about its children, which costs one question
for each such block that is sent. Ending the fetch instead was rejected, since the peer's blocks with dots would wait until it has caught up.

## A version without a head above it

This fault was found by reading, and a scripted test confirmed the dropped head. Under a hidden fork, a state merge dropped a head that the other branch's count covered, and kept the version of
its parent, which the sender lacked. No head then led to that parent. A write would supersede the version without descending from its block, so the result on other nodes would depend on their merge order.

Making the parent a head would keep writes correct, but would still lose the dropped block. The receiver instead marks the fork: a sender that counts a block and not its parent must count another block
with that dot. The scan that confirms the base already reads those blocks. It cannot see a forked block that the receiver has pruned.

## A counted block with an uncounted parent

In seed 167736 of bd4bc11 a pruned relay took a clone's block for a duplicate, since its count covered the dot. It then merged that block's child
before the child's own predecessor, and marked the child's writer, which had no clone, as forked. The pack itself had the proof of the real fork: a merged block
has no uncounted parent. State merges already used that rule, and `Ingest` now applies it to each pack that does not merge whole.

## Equal counts of format 1 blocks

In seed 166449 of bd4bc11 two pruned tablets had the same 309 format 1 blocks, and refused each other for good. One witness was a block of a forked
writer, which the other tablet could not look up in its hole, so inclusion was proved in one direction only. A subset with as many blocks is the whole set.
The count of the superset must be exact for that, which holds without a legacy horizon: a forced merge may leave a count too low.

## Which writers a clone can cause to be marked

Seeds 174198, 174814 and 175438 of 2861682 marked a writer without a clone. A stack trace at the mark showed the same cause in each: a block skipped a sequence number, since the count of the
other branch covered its parent. The rule for counted parents, which was suspected, played no part. The simulator allowed such a mark only once it had seen both branches in some node's heads.
But the mark commits before the block merges, so that had often not happened. The check now uses the DAG alone: the block after the mark must be an ancestor of exactly one of two
blocks with one dot, and must have a successor. The earlier rule accepted any later block of the writer.

Marking the parent's writer instead was rejected. A block can have several counted parents, and the hidden branch may lie further down, so that would mark other uncloned writers.

Seed 177650 had a similar cause. A node merged blocks above a hidden branch and marked the fork one pack later, and one fsync published both. The simulator therefore never saw
the fork hidden, and required the branch's version of an inexact node. It now also compares a new inexact view with the forks of the previous one.

## Two checks that ignored documented limits

In seeds 180839 and 181597 of f2f3c66 an inexact tablet showed a forked writer's superseded version of a purged key, and its clock was 21 days behind. Its write was 1 ms later than that version, as every write must be.
The check of times expected the clock, since the model had no live version. Before purges a later live version always hid the superseded one. The check now requires a time after the version that was shown.

In seed 189606 an emptied tablet reached only a clone of a tablet that it had never met. That peer sent no mark, so the tablet counted as new and served without a withheld block. The check had assumed
that every peer knows a registered device, which does not hold for the new links of a clone.

## A refusal that is not fixed

In seed 189509 of f2f3c66 two pruned tablets had the same 2,309 blocks of format 1, and different witnesses. One witness included block 13 of a writer that was cloned later. The fork made all blocks of that writer ambiguous,
so the other tablet no longer recognised that block in its hole. Both refused the other's state, reported that, and stayed apart. Equal counts of format 1 blocks prove nothing there, since both had a legacy horizon.
The simulator runs `finish-upgrade` only where the model says that a witness is lacking. When it was made to run that command here, the fleet converged.

## A lost write that is not fixed

In seed 171701 of 2861682 the branches of a writer parted after block 3,537, and ended at 3,943 and 3,987. A relay that had the longer one in a hole merged the state of a tablet that had the shorter one in a hole.
Neither had a hash to compare, and the version of block 3,912 lost to later versions of its key, so the merge dropped it and kept the count 3,987. The author then took that state, which had its own count and check.
It pruned the block within 0.2 s, under the simulator's small retention, and learnt of the fork 2 s later. `RestoreForkedVersions` had nothing to read. None of these options is built:

| Option | Limit |
|---|---|
| Send the count that was accepted without a hash to the connected peers | It would have saved this write, but only because the author was connected at that moment. |
| Keep that count in the context entry | Each later merge of pruned states brings another one, so a bounded entry forgets it. |
| Keep checks at multiples of each power of two | It misses a fork that lies after the last multiple that both counts share, and multiplies the size of a context. |
| The author keeps its last dropped version of each key | This alone is complete while the author survives. The copies have no natural end, and purges and the retention by age must erase them. |
