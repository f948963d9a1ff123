# A full disk made the end of a repair spin

**Found by** the simulator, in a seed of a development build that did not finish.

**Cause.** Before a node gives up a damaged pack, it copies the earlier values to the index. If that failed on a full disk, the step still reported more work, so maintenance repeated it without a pause.

**Fix.** A failed step reports no more work, and is repeated with the next periodic one.

**Cost.** The repair ends up to a second later.

**Tests.** `TestFailedAbandonmentIsNotRepeatedAtOnce`. The seed passes on that build with this change.
