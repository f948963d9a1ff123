# The heads of 32 holes exceed the limit for an idle node

**Found by** the simulator, in seed 371351 of a5249b7: `Frontier.holeHeads` of a tablet had 73 entries, where I6 allows 64. The seed fails in the same way at 4a49122.

**Cause.** A salvaged tablet installed 32 snapshots in 20 s, most while it was recovering. Each left a hole with one to five heads.
The limit of 32 holes held, unlike in [seed 798](tablet-holes-have-no-limit.md), but it counts holes and not their heads. Only pruning joins holes.
In the two rounds that were read, the relay answered a fetch with the offer of a snapshot, which then covered 52 and 13 blocks. Why it did so for so few blocks was not traced.

**Effect.** A map entry for each head. The seed converges, and no other check fails before this one.

**Open.** No fix was tried. Counting heads towards `maxOptionalHoles` would refuse a cheaper snapshot to a tablet whose one hole has many heads. The check is unchanged, so the seed still fails.

**Test.** `TestKnownFaultHeadsOfOptionalHolesExceedTheIdleLimit` is expected to fail: 32 snapshots with three heads each leave 96 entries.
