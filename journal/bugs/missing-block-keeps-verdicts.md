# A missing block kept all verdicts in memory

**Found by** the simulator, in seed 332 of 0ca61064: an idle relay had 928 entries in `undecidedSet.falseWriters`.

**Symptom.** A node with staged blocks above a lost one never released the verdicts on its undecided versions.

**Cause.** `ForgetVerdicts` kept them while any block was staged. A block that waits for a parent has not asked for a verdict, and may wait for ever.

**Fix.** Staged blocks keep the verdicts only during a sweep, or while no block is missing.

**Other places.** A carry and held segments keep them too, and both end.

**Cost.** A carrier above a gap may repeat a query once its parent arrives.

**Tests.** `TestMissingBlockKeepsNoVerdicts`.
