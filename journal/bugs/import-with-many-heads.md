# A CAR file of 500,000 sibling blocks killed a tablet

**Found by** a model tester of the HTTP API.

**Cause.** Every head is in memory, and nothing limited how many an import leaves.

**Fix.** An import fails with `ErrTooLarge` while the node has over 16,384 heads, four times those of a whole fleet. Its earlier blocks stay merged.

**Tests.** `TestHistoryImportLimitsHeads` and the case `car_with_many_heads_exceeds_memory`.
