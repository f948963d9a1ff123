# With over 1,024 heads, a wait for a clone's block ended early

**Found by** a model reviewer who read how peers identify pruned blocks.

**Symptom.** A metered tablet answered `?after=` for a clone's block with 404, although that block had written the key. It had pruned another block with that dot, and the relay had 1,100 heads.

**Cause.** The relay names its heads as the witness of a block's dot, and omitted a witness that exceeded one message. The tablet takes a dot without a witness by its count, since the fourth release sends none.

**Fix.** The relay divides such heads into groups of 1,024, and names each block with the first group that descends from it.

**Other places.** A block of format 1 without a witness was never accepted. A relay of the fourth release still sends no witness.

**Cost.** While a node has over 1,024 heads, such a probe costs it a walk of the links for each group. Any write joins the heads.

**Tests.** The case `many_heads_end_wait_for_cloned_block`. The tablet that is not metered had the block before its request, and passed without the fix.
