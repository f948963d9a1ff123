# Fresh simulator seeds on 4028846b

The seeds 700001 to 710000 ran on 4028846b, one process each. Of those 10,000, 76 failed. The slowest, 707005, passed after 37 minutes on a busy machine.
Their numbers hold for that commit.
Two models traced the failures, and widened no exemption. 24 of those seeds pass on that commit with the fixes below.

| Seeds | Failure | Cause | Status |
|---|---|---|---|
| 700422 | A superseded version is a conflict. | [A snapshot omitted a key that had only lost a version.](bugs/snapshot-omits-removal-without-new-version.md) | Fixed |
| 702853, 709883, and 673 from a run of the seeds with format 1 below 1,200 | A destroyed write is not reported. | [A clone's block or count passed for it.](bugs/block-of-clone-hides-destroyed-write.md) | Fixed |
| 700084, 700759, 701090, 701221, 703096, and 795 from that run | Upgraded tablets do not converge. | The simulator left `HasOnlyTabletAddresses` unset, which a real node sets. So its tablets waited for the verdict of a relay that the fleet does not have. | Fixed in the simulator |
| 701737 | The simulator panics. | A refused write had left a join block, whose first operation the fault "both copies" read. | Fixed in the simulator |
| 701033, 701817, 702209, 702305, 702969, 703308, 703392, 704370, 705325, 705461, 703336, 705651 | A superseded version is a conflict. | [A cloned author distrusts the floor](#a-cloned-author-revives-an-overwritten-edit). | Open, **wrong answer** |
| 707187, 707195, 707272, 707298, 707604, 707835, 707934, 708050, 708133, 708280, 708366, 708426, 708609, 709087, 709690 | The same | Probably the same. They are grouped only by that failure and a fork, and were not run with the fixes. | Open, **wrong answer** |
| 700875 | A restored tablet stays `recovering`. | [It awaited a head of format 1 that nobody joined.](bugs/recovery-waits-for-format-1-head.md) | Fixed |
| 702855 | Two relays differ after 60 s. | After several clones, one conflict is added and removed by verifications that are about 11 s apart, among 10 nodes. The last was still running. Why it was added again is not traced. | Open, stall |
| 700362 | A wiped tablet serves without the history that a ready tablet has for its recovering relay. | [No mechanism enforces that check.](#a-recovering-relay-answers-before-it-has-caught-up) | Open, stale reads |
| 703128, 707471, and probably 707123 and 707569 | A tablet receives 3 to 192 blocks that it has as state, without a fault. | A relay that has just joined claims them. The tablet knows only their head by hash, so it answers that it lacks the others. | Open, limit |
| 701777 | An idle link carries 1,868 B/s. | A full tablet asks about three missing blocks of format 1 every 1.6 s, and each answer names 705 heads. | Open, limit |
| 701920 | A list has 98 entries on an idle relay, against 64. | From the code: `downloadOwner.gaps` has a sender's reported gaps, which only `wire.MaxMissingCount` limits. | Open, limit |
| 704099, 705459, and probably 702745, 704861, 706909, 706923, 708445 and 709678 | A tablet discards up to 18 kB of a download. | [An installed plan resumed after a power loss.](bugs/installed-plan-resumes-after-power-loss.md) | Fixed. That adds a disk operation, so the last six may pass only by renumbering. |
| 708113, 708375, 709567 | A tablet discards under 500 bytes of a download. | Just after a snapshot by key ranges it accepts layers, and ends that plan as the file arrives, probably since it has their cut. The bytes are those of the model. | Open, limit |
| 709927 | A tablet discards 591 bytes of a download. | It rebuilds its index during that download. | Open, limit |
| 703465 | A tablet discards 82 bytes of a download. | It was killed, and lost power during its next start. Not traced further. | Open, limit |
| 703686 | A superseded version is a conflict. | Probably that of 700422, since it follows a snapshot and a carrier supersedes it. Not traced further. | Passes with the fixes above |
| 703468, 704085, 707856, 709420 | Upgraded tablets do not converge, or stay `joining`. | Probably that of 700084. Not traced. | Pass with the fixes above |
| 703534 | Four connections of 50 kB leave no durable progress. | A relay keeps the blocks that come with a tablet's state in memory until it installs that state. Each connection adds some, for at most 5 s or 1 MiB. An earlier installation would make the relay's peers take state too. | Open, limit |
| 709431 | The same | Two relays exchange device records for minutes, while their recoveries await a third. | Open, limit |
| 706295 | The same, between two relays | Not traced. The seed has format 1 and damage. | Open, limit |
| 705022 | A tablet discards 24,505 bytes of layers. | It has reported one of their files as damaged. Not traced further. | Open, limit |
| 704831 | A write lists a version that the winner has superseded. | Not traced. The version's block is miscounted. | Passes with the changes above, perhaps only by renumbering |
| 703110 | A relay has not rebuilt its damaged index after 60 s. | Its disk of 2 MB has 828 kB free, which is less than the rebuild of a whole log needs. It prunes nothing while its index is damaged. | Open, stall |
| 703244 | A relay keeps 39 staged blocks and 1 missing one, with the fleet's heads. | The missing block has format 1, and was pruned. Its peers know it only as state, so none can identify it. The relay has every write. | Open, limit |
| 706315 | The only relay stays `recovering`, and fetches nothing. | It is restored from an image that fills its disk of 2 MB. The tablet counts five later blocks of its writer, so nothing confirms its own blocks, and it may prune none. Why it does not carry them is not traced. | Open, stall |
| 708956 | While blocks are withheld, a tablet lacks 10 unrelated ones. | They are the carriers of a restored tablet, and only its relay could send them. Why it does not is not traced. | Open, stall |
| 708440 | A relay lacks 14 blocks after 60 s. | Not traced. The seed has a fork, format 1, damage, a replaced disk and connections of 3 s. | Open, stall |
| 707349 | A relay has a head with a merged descendant. | It follows a snapshot in a seed with a fork. Not traced further. | Open, limit |
| 709288 | A tablet reports a loss, although every block is recoverable. | It has rebuilt its store twice, in a seed with a fork and format 1. Not traced further. | Open, limit |
| 706469 | A purged tombstone returns. | A cloned author carries its unconfirmed delete again after the purge. The key stays deleted. | Open, limit |

## A cloned author revives an overwritten edit

An author whose writer is cloned cannot tell where the fork begins. So it trusts no pruned peer's floor for any of that writer's versions, which keeps a clone's count from removing its unsent edits.
An edit from before the fork, which the other copy has overwritten more than 16 times, then stays as a conflict and spreads. The value is right. The guarantees list that, and the model does not allow it, since that edit is not miscounted.
Seeds 701033, 701817, 702209 and 704370 show that sequence in their traces. The others are grouped only by their failure: the version has a forked writer, and none of its blocks is doubtful.
`TestKnownFaultClonedAuthorRevivesItsOverwrittenEdit` shows it. Its two nodes have the same versions, floors and counts of that key as those of `TestFloorRemovesNoUnsentEditOfAClonedAuthor`, in which the edit must stay.

[More names per key](bugs/floor-removes-edit-of-clone.md) were tried, and only move the threshold. These fixes were considered, and none was built:

| Option | Problem |
|---|---|
| Ask the peers for a verdict | A pruned peer's witness may be a carrier that its false count has made it drop. The author would then lose the only copy of a true conflict. |
| Accept only a peer that has the name | It is safe, and helps only beside a node with the history. The author's download would wait for that answer. |
| Trust the floor for the blocks that a relay has confirmed by hash | It covers only the two seeds whose edit has no carrier. And a confirmed edit may follow the fork, so the author could drop a true conflict, which the guarantees rule out. |

## A recovering relay answers before it has caught up

In seed 700362 all three relays and a tablet lose their disks. The wiped tablet gets the heads of every relay and holder, and serves. One relay is still fetching 93 blocks from a ready tablet, whose hole it crosses only after 6 s.
The wiped tablet has never shown those blocks, so the [guarantee](../docs/guarantees.md#after-a-wipe-or-a-restore) holds. The simulator asks for more: the history of the ready peers that have dialled a recovering relay at its start.
[Provisional answers](replaced-disks.md#relays-that-are-restored-together) once enforced that, and the [contact rows](contact-rows.md) replaced them. Since then the check holds only if the relay catches up first.

A relay could set `IsRestoringWrites` in its answers until it has the heads of its ready tablets. That was not built: every wiped device would wait for one slow tablet or full relay, which the guarantee rules out. The check is unchanged.

## A defect that no seed detected

On e4255cef none of the 415 seeds of `TestChecksDetectDefects` reported `absence-deletes` as a lost winner. The scripted seed 750000000 now does. The expected message is the same.

## The time of seed 333

Seed 333 took 330 s of CPU time. Its clones carry 10,000 writes of a few keys, its memtables are small, and the simulator never compacted an index. So each lookup visited a long chain of runs, and reopened their files.
The simulator now compacts an index at 32 overlapping runs, between two events. The seed takes 155 s and has the same trace digest. A limit of 12 runs gave 143 s.
Of the rest, 41 s encode the relays' segments of 64 blocks, which decode the same large packs again, and 32 s look up the carriers.
