# A second rebuild could drop the last records of a segment

**Found by.** A model tester of the storage fixes, who read the code. A test confirmed it.

**Symptom.** Acknowledged writes were missing after the index was lost again during an interrupted rebuild.

**Cause.** `salvage/` then holds the segments of two logs, which both count from 0. The salvage takes a segment's valid length from the header of the next number, which could belong to the other log.

**Fix.** A segment that moves next to a number that is already in `salvage/` gets the suffix `+`, so it neither takes nor gives a valid length.

**Cost.** A crash in the middle of that move looks the same. A write whose fsync had failed may then return, if it is in one of the two segments at that point.

**Test.** `TestSecondRebuildIgnoresTheHeaderOfAnUnrelatedSegment`.
