# A rebuild carried a purged version of a lost block again

**Found by** an earlier fix whose commit was lost, and reproduced from its subject.

**Symptom.** A deleted and purged value returned after a rebuild.

**Cause.** A second carrier names the original, which no context counts. The dot of the first carrier, which proves the purge, was dropped.

**Fix.** A carrier has the dot of the block or the entry that it repeats until its commit, and omits what the store has superseded by that dot.

**Other places.** The carriers of an unverifiable count now only remove what such a version supersedes. Those of a held segment of the journal are still written unfiltered.

**Cost.** Two lookups for each operation of a repeated carrier.

**Tests.** `TestRebuildCarriesNoPurgedVersionOfALostBlock`, `TestRepeatedCarrierOfALostBlockRevivesNoPurgedValue`.
