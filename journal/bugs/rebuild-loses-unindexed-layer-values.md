# A rebuild lost the values of a layer file whose index entries were damaged

**Found by** a reading of the carry.

**Symptom.** After damage to the entries of the index, a rebuild without a peer dropped each value that was in a layer file, although its bytes were intact. A value in the index survived the same damage.

**Cause.** The carry reached a layer's records only through the references in the entries.

**Fix.** If it has skipped entries, the carry also reads the adopted files in one pass. It carries each version of a key's newest file that has no entry, and that no name, short name or floor supersedes.
The base of an edit comes from an earlier file, the retired index or the successor. If names are damaged too, it omits a version below an intact entry of its key.

**Still open.** A version that is older than a purge needed [a later fix](rebuild-takes-layer-values-for-purged.md). The rest of a file behind a damaged page stays lost. The node reports `lost_writes` in any case, since it cannot tell what else the entries had.

**Cost.** One more pass over the layer files and the index, only in a rebuild with damaged entries.

**Tests.** `TestCarryFindsLayerValuesWithoutTheirEntries`. No real process was damaged.
