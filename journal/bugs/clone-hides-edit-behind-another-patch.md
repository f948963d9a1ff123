# A clone's edit replaced one that it had never seen

**Found by** the model of documents. It is what [ending idle writers](clone-continues-idle-writer.md) had left.

**Symptom.** Both copies of a cloned process patched one member within 30 s of the last patch, and a further patch followed. One edit or addition vanished without a conflict.

**Cause.** The vector had only the last time of each writer, which covers every earlier edit of the other copy.

**Fix.** The member `recent` has the times of a writer's last 32 edits, and 64 in a document. An edit that lies between two of those stays, as a conflict. A merge stores the union of the times, so the clone's next edit does not drop that conflict either.

**Rejected.** A writer per edit, up to 64: 100 offline devices with 41 quick additions each would exceed the 4,096 writers of a document. All times: a counter would grow without a limit.
No bounded stamp is exact, since the later copy would have to remember one fresh choice for each of its edits.

**Failed attempt.** With both limits raised to 20,000 times, the conflict survived 5,000 further edits. But a document of one member then had 5,142 B after 1,000 edits and 25,144 B after 5,000, instead of 305 B, and each patch writes all of it.

**Still open.** The times are gone after 32 further edits of that copy, 64 of writers with later edits, or a patch by release 2bb644c. Two copies that edit in one millisecond share that dot.

**Cost.** Only a document in which a writer has continued has the member: 20 B for its second edit, 5 B for each further one at intervals of 2.5 s, and 175 B with 32.
On a busy machine, parsing a counter of 125 B took 3.1 to 3.4 µs without it, 4.4 µs with one time and 7.5 µs with 32.

**Tests.** `TestEditOfAClonedWriterIsReportedBehindAnotherPatch`, `TestLastEditsOfTwoClonesAreKept`. 3,000 random histories without clones pass their checks. `TestKnownFaultManyEditsOfACloneHideThatOfTheOther` is expected to fail. No real process was cloned.
