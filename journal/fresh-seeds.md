# Fresh simulator seeds on 4028846b

The seeds from 700001 on ran on 4028846b, one process each. Their numbers hold for that commit. The table has the failures among the first 5,576 that finished, and 705651. A model traced the failures, and widened no exemption.

| Seeds | Failure | Cause | Status |
|---|---|---|---|
| 700422 | A superseded version is a conflict. | [A snapshot omitted a key that had only lost a version.](bugs/snapshot-omits-removal-without-new-version.md) | Fixed |
| 673, from a run of the seeds with format 1 below 1,200 | A destroyed write is not reported. | [A clone's block passed for it.](bugs/block-of-clone-hides-destroyed-write.md) | Fixed |
| 700084, 700759, 701090, 701221, 703096, and 795 from that run | Upgraded tablets do not converge. | The simulator left `HasOnlyTabletAddresses` unset, which a real node sets. So its tablets waited for the verdict of a relay that the fleet does not have. | Fixed in the simulator |
| 701737 | The simulator panics. | A refused write had left a join block, whose first operation the fault "both copies" read. | Fixed in the simulator |
| 701033, 701817, 702209, 702305, 702969, 703308, 703392, 704370, 705325, 705461, 703336, 705651 | A superseded version is a conflict. | [A cloned author distrusts the floor](#a-cloned-author-revives-an-overwritten-edit). | Open, **wrong answer** |
| 700875 | A restored tablet stays `recovering`. | The fleet has a head of format 1, which the tablet's hole drops. Only a node with a hole joins such a head, and only one that has it. Any write should end the stall. | Open, stall |
| 702855 | Two relays differ after 60 s. | After several clones, one conflict is added and removed by verifications that are about 11 s apart, among 10 nodes. The last was still running. Why it was added again is not traced. | Open, stall |
| 700362 | A wiped tablet serves without the history that a ready tablet has for its recovering relay. | All three relays were replaced too. The tablet had their heads, while one of them had yet to cross the other tablet's hole. It also lacked 4 of its own earlier blocks, which the check of the wipe barrier accepts. The rest of the seed passes. | Open |
| 703128 | A tablet receives 3 blocks that it has as state, without a fault. | A relay that has just joined claims them. The tablet knows only their head by hash, so it answers that it lacks the others. | Open, limit |
| 701777 | An idle link carries 1,868 B/s. | A full tablet asks about three missing blocks of format 1 every 1.6 s, and each answer names 705 heads. | Open, limit |
| 701920 | A list has 98 entries on an idle relay, against 64. | From the code: `downloadOwner.gaps` has a sender's reported gaps, which only `wire.MaxMissingCount` limits. | Open, limit |
| 702745, 704099, 705459, and probably 704861 | A tablet discards under 500 bytes of a download. | After a restart it fetches layer files, and gives up that download as they arrive. In 705459 it had installed those files before the restart, so an installed plan may outlast a crash. Not traced further. | Open, limit |
| 703465 | A tablet discards 82 bytes of a download. | It was killed, and lost power during its next start. Not traced further. | Open, limit |
| 703686 | A superseded version is a conflict. | Probably that of 700422, since it follows a snapshot and a carrier supersedes it. Not traced further. | Passes with the fixes above |
| 703468, 704085 | Upgraded tablets do not converge, or stay `joining`. | Probably that of 700084. Not traced. | Pass with the fixes above |
| 703534 | Four connections of 50 kB leave no durable progress. | Not traced. The seed has a fork, format 1 and damage. | Open, stall |
| 705022 | A tablet discards 24,505 bytes of layers. | It has reported one of their files as damaged. Not traced further. | Open, limit |
| 704831 | A write lists a version that the winner has superseded. | Not traced. The version's block is miscounted. | Passes with the changes above, perhaps only by renumbering |
| 702853 | A destroyed write is not reported. | Perhaps that of 673, since it has the same message and a fork. Not traced. | Unknown: a run with the fix did not end in 150 s |
| 703110 | A relay has not rebuilt its damaged index after 60 s. | Not traced. The seed has no fork. | Open, stall |
| 703244 | A relay keeps 39 staged blocks and 1 missing one, with the fleet's heads. | Not traced. The seed has a fork, format 1 and a destroyed write. | Open, stall |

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

## The time of seed 333

Seed 333 took 330 s of CPU time. Its clones carry 10,000 writes of a few keys, its memtables are small, and the simulator never compacted an index. So each lookup visited a long chain of runs, and reopened their files.
The simulator now compacts an index at 32 overlapping runs, between two events. The seed takes 155 s and has the same trace digest. A limit of 12 runs gave 143 s.
Of the rest, 41 s encode the relays' segments of 64 blocks, which decode the same large packs again, and 32 s look up the carriers.
