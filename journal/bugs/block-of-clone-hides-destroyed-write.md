# A clone's block hid the loss of a destroyed write

**Found by** the simulator, in seed 673 of 4028846b.

**Symptom.** Damage destroyed both copies of a relay's last write. The relay became ready without it, and reported no loss.

**Cause.** The journal refills its missing blocks from the log, and selected them by their dots. The log had received a clone's block with the dot of the destroyed one. With that in the journal, the last block no longer counted as destroyed.

**Fix.** A block with the last dot of a run is copied only if it has the hash that the journal's record keeps for that dot.

**Other places.** The copy from a retired store uses the same selection. The journal has no hash of an earlier destroyed block, so a clone's block can still make a report too low.

**Cost.** None.

**Tests.** `TestJournalIsNotRefilledWithTheBlockOfAClone`.
