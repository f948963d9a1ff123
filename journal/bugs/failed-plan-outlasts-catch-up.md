# A current tablet kept the files of a failed plan

**Found by** one of 120 random runs, in which `snapshot_bytes` stayed above 0. The cause comes from reading, so that run may have had another.

**Symptom.** A tablet saves the first bytes of its layers, and then gets all blocks from another tablet. A relay refuses the files. The status showed their bytes until the next write, or for an hour.

**Cause.** The files of a failed plan went once the tablet was current and had merged a block since that failure. Here the blocks preceded it. Without all headers, the plan could not see that its layers were merged.

**Fix.** Any block since the plan had its starting cut counts.

**Other places.** A restart forgets those blocks, so the files can then still stay for that hour.

**Cost.** None.

**Tests.** `TestTabletThatIsCurrentByBlocksRemovesItsFailedPlan`.
