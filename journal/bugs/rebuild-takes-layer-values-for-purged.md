# A rebuild took the values of a layer file for purged if their entries were destroyed

**Found by** a reading of [the scan of the layer files](rebuild-loses-unindexed-layer-values.md).

**Symptom.** Damage destroys entries of the index, and no peer has their values. Those that were older than any purge were lost, although their layer file was intact.

**Cause.** A purged key loses its entries and names, and its version stays in the file. So the carry could not tell the two apart, and omitted both.

**Fix.** While a store has layer files, it records a hash and a time for each key whose last trace it removes. It does so when it forgets the names, and when a state merge applies a collected purge.
The carry omits only the recorded keys, unless that record or the names are damaged too. The rows go with the last file that can have their keys.

**Rejected.** Carrying every such version, which revives deleted keys. Keeping the names, which an erasure must remove, and which take up to 16 rows for each key.

**Other places.** A value in the index that has lost its entry is still omitted if it is older than a purge: without layer files there is no record. The node reports `lost_writes` in each of these cases.

**Cost.** The key space `og`: 16 bytes for each purged key, for as long as a file from before its purge is adopted. A rebuild with damaged entries reads up to 32 MiB of them.

**Tests.** `TestCarryTellsLayerValuesWithoutEntriesFromPurgedOnes`, `TestPurgedKeysAreRemovedWithTheirLayerFiles`. No real process was damaged.
