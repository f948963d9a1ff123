# A clone's block hid the loss of a destroyed write

**Found by** the simulator, in seeds 673 and 702853 of 4028846b.

**Symptom.** Damage destroyed both copies of a relay's write. The relay became ready without it, and reported no loss.

**Cause.** The journal refills its missing blocks from the log, and selected them by their dots. The log had received a clone's block with the dot of the destroyed one. With that in the journal, the last block no longer counted as destroyed.
In seed 702853 the destroyed block was not the last. The clone's count covered the whole run, so the relay carried the intact blocks as unverifiable ones, and marked the run as carried.

**Fix.** A block with the last dot of a run is copied only if it has the hash that the journal's record keeps for that dot.
The link of the next block gives the hash of an earlier one. If no hash proves the count of a run, an unconfirmed gap of its journal counts as destroyed unless that hash is merged.
A first attempt ended there, and failed in a store with a hole: the later blocks merged above the counted dot. The loss is now recorded before that merge.
A second attempt left the intact blocks to the end of the catch-up. Seed 702853 then lacked one of the relay's writes, probably since a floor had passed it. They are carried at once, as before, after the loss is recorded.

**Other places.** The copy from a retired store uses the same selection. The journal has a hash only for the last block of each gap, so a report can still be too low.

**Cost.** After a clone, a node with a hole reports a destroyed, unconfirmed block also if it had reached a peer, since the hole has no hash of it.

**Tests.** `TestJournalIsNotRefilledWithTheBlockOfAClone`, `TestDestroyedEarlierWriteIsReportedBesideTheLongerBranchOfAClone`.
