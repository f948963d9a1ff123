# A pruned relay's purge removed a clone's unsent writes, and confirmed them

**Found by** a model's review of purges, as a limit. It is fixed for the device that wrote them, if that can prove the clone.

**Symptom.** A cloned tablet with two unsent writes connected to a pruned relay that had purged a later tombstone. The tablet carried both, and the relay confirmed the carriers without adding their versions. The relay's state then removed them from the tablet too.

**Cause.** The relay counted the dots for the other copy's blocks. A count and a purge with a later time limit suffice to take an absent version for purged, in a state merge and in the merge of a carrier.
The author knew by its hashes that the count was false, and used that only to write carriers, which repeat the dot.

**Fix.** A pruned node sends the time limit of its purges with its counts. If the journal refutes such a count, the author keeps its older versions that no relay had confirmed in each state merge, and carries the live ones without an origin dot. Every release decides those by name alone.
A count is refuted if it names another hash, or exceeds the blocks of one of the last 32 writers that the running process has drawn. The first version kept them all, which the simulator reported as unbounded in seed 321.

**Other places.** The carriers of single versions, which a full disk uses, lose their dot too. The confirmation is taken as of the refutation, since a relay that merges the author's last block then shows the right hash although it has skipped an earlier one.

**Cost.** A field of 7 bytes in `Counts`, only from pruned nodes with purges. A write that precedes the clone, was unconfirmed then, and has since been purged returns, since the author cannot tell where the fork begins.

| Rejected | Reason |
|---|---|
| Omit the dot from every carrier of an unverifiable block | A restored disk image also meets a higher count, so its purged writes would return without any clone. Each fleet without purges would also get undecided versions. |
| Let a pruned node add every carried version that only a count opposes | The carriers of an ordinary rebuild would revive purged values. |

**What remains.**

- A clone that restarts before it connects, and has fewer blocks than the other copy. Its disk equals an image of the other copy from before those blocks. In one execution its writes must stay, and in the other they were purged and must not return. The relay has the same count and hash in both.
- Another pruned node that holds the write, which returns there only from its author. `TestKnownFaultPurgeOfAPrunedSenderRemovesAWriteOfAClone` shows that. A sender could tell only with a bit per pruned block or purged key, which is the growth that pruning and purges exist to end. In a fleet with a relay that keeps all history, the node could wait for that relay; [that is not built](../collected-purges.md).
- A carry that precedes the contact with such a relay, as after a tablet without purges has reported the count, and a relay of the fourth release, which sends no time limit.

**Tests.** `TestPurgeOfAPrunedRelayRemovesNoUnsentWriteOfAClone`, `TestRestoredImageRevivesNoPurgedWrite`.
