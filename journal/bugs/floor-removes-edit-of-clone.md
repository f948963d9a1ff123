# A floor removed the edit of a clone although the fork was evident

**Found by** [the model of names](../merge-by-name.md), as a limit.

**Symptom.** One copy of a cloned process edited a key, and the other overwrote it more than 16 times. A state merge of two pruned nodes dropped the edit, even on its author, before any other node had it.

**Cause.** Below a key's floor, a count of the dot sufficed. The evidence of a fork voided a count only for collected purges.

**Fix.** It now does for floors too, unless the side with the floor knows every block. The author's journal is such evidence if it refutes the peer's count.
A carried version is judged by the dot of its original: the first attempt trusted the count of the carrier, whose merge that same false count had made obsolete.

**Rejected.** All names: 740 B for a key of 100 writes instead of 119, without a limit for a hot key, on every tablet and in every snapshot.

**Failed attempt.** With 4,096 names per key instead of 16, this fault and [the revived edit of a cloned author](../fresh-seeds.md#a-cloned-author-revives-an-overwritten-edit) no longer showed after 32 overwrites.
That only moves the threshold, and each key pays for it in every fleet, also without a clone. It was withdrawn.

**Still open.** No live version shows the fork, and the holder is not the running author. It then has the same bytes as a node whose version the sender had merged and overwritten.

**Cost.** After a proven clone, a version of that writer that was really overwritten more than 16 times stays as a conflict, until a node with its name or a write of the key removes it. An installation that finds a fork after it has used a floor starts again.

**Tests.** `TestFloorRemovesNoEditOfAProvenClone`, `TestFloorRemovesNoUnsentEditOfAClonedAuthor`. `TestKnownFaultFloorRemovesAnEditOfAHiddenClone` is expected to fail.
