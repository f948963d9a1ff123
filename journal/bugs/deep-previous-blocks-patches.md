# A deeply nested form blocks all patches

**Found by** a model tester of the limits.

**Symptom.** A write with `previous`, 990 levels and 27 kB took 33 s of CPU time, and two of them held all document slots of a tablet.

**Cause.** The patch compared two objects at each level before it descended into them, and each comparison parsed the rest at every level below.

**Fix.** It compares only the bytes of two objects, and leaves the rest to the recursion.

**Cost.** None. The time is still the depth times the size.

**Tests.** `cases/documents/deep_previous_blocks_patches.py`.
