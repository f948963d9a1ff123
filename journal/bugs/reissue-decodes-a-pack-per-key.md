# A reissue decoded a whole pack for each key

**Found by** a model tester of upgrades and backups, with `reissue_decodes_a_pack_per_key`.

**Symptom.** A tablet with 180 blocks of 1,000 keys to reissue was still `recovering` after 60 s, at a full core.

**Cause.** `readBlockTime` read the pack of each live version, and the log caches no pack without its values.

**Fix.** A pass caches the block times of the packs that it has read.

**Cost.** A map of up to about 131,072 times during a reissue.

**Tests.** `TestReissueReadsThePackOfManyKeysOnce`, and the case.
