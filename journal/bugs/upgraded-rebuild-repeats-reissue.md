# A rebuild after an upgrade repeated a reissue of the second release

**Found by** a model tester of upgrades and backups, with `upgraded_rebuild_repeats_reissue`.

**Symptom.** Writes that caf0db8 had reissued were written a third time and became conflicts, and the acknowledged loss was reported again.

**Cause.** The cut segment keeps the originals, and store format 2 has recorded no truncation. Earlier reissues were searched only in the merged log, where a snapshot's hole hid them.

**Fix.** `excludeEarlierReissues` also searches the merged orphans, for another writer's operation with the same key, value and times. A writer all of whose unmerged operations are repeated has had its loss reported.

**Rejected.** Deriving truncations at the upgrade needs a scan of every segment's tail, and does not help a store that 10de175 has upgraded.

**Cost.** A reissue reads the orphan files once or twice more. The time has not been measured.

**Open.** By the code, the loss is reported again if the destroyed block's writer has no reissued write. A rebuild of a whole log makes no orphans of the reissues, so it reports the loss again, and repeats them if they were repacked. Neither has a test.

**Tests.** `TestRebuildDoesNotRepeatAReissueWithoutATruncation`, and the case, which damages both copies of the catalog.
