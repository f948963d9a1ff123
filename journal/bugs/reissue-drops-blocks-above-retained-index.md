# A reissue dropped the last copy of the blocks above a retained index

**Found by** a model tester of the retained index.

**Symptom.** A pruned tablet retained its index after a kill, and no peer had its pruned blocks. With one unreplicated write, the import of the export revived 7 deleted orders of 120, restored 7 overwritten values, and lacked 3.

**Cause.** The index lags the log, and the rebuild stages the blocks in between. Only the last 4 MiB also become orphans. The reissue of the own write emptied the staging area, which left only the superseded versions of the index.

**Fix.** While a discarded index exists, `dropStaging` keeps the blocks of other devices in place, as kept packs. `drop-staged` still removes them.
A kept write can be below a reissued one, and its import would hide that. So the export then omits the staged writes below a live version, and logs their number.

**Rejected without a build.** Keeping those blocks on every node. The descendants of given-up blocks would take space for ever.

**Cost.** The blocks keep their space until they merge or are dropped. The export makes one lookup for each staged write, and omits a staged edit that has lost to a live one.

**Tests.** `TestReissueKeepsRemoteBlocksAboveARetainedIndex`, `cases/damage/reissue_drops_values_above_retained_index.py`.
