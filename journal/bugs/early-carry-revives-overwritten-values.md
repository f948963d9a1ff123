# The carry of a complete store revived overwritten values, and reported a loss

**Found by** a model reviewer, with random writes, who compared whole scans before and after the rebuild of a tablet that no longer waits for absent ones.

**Symptom.** The tablet had overwritten a write that it had taken as state from an absent tablet. After its rebuild, the value before both was a conflict, and it reported `lost_writes`.
If a neighbour had written in between, the absent tablet's write became a conflict on its return. The winners were right.

**Cause.** There were three:

- The carrier of a block names only its direct predecessor, which the successor never had. The index has the older names, but its carry skipped a version that was live already, or whose value was in the log.
- The journal was carried first. The carrier of the neighbour's earlier block then changed nothing and was omitted, with the name of the absent tablet's write.
- The journal's carry reported each unmerged ancestor as lost, although the retired store had proved to have its effects.

**Fix.** A live version gets a carrier if the index has superseded another live version of its key. A complete store is carried before the journal, in the order of its log, and the journal then reports no ancestor.

**Other places.** A store that is not complete still carries its journal first, since the report of a loss depends on that. The awaited devices have then answered or are revoked.

**Cost.** The carry also looks up each overwritten key whose value is in the retired log.

**Tests.** `cases/damage/early_carry_revives_overwritten_values.py` showed all three before the fix.
