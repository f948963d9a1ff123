# A CAR file of 500,000 sibling blocks killed a tablet

**Found by** a model tester of the HTTP API.

**Symptom.** The import exceeded the tablet's memory. After the first fix, it stopped with `ErrTooLarge` at 16,384 heads.

**Cause.** Every head is in memory, and nothing limited how many an import leaves.

**Fix.** Above 16,384 heads, four times those of a whole fleet, the import commits join blocks and goes on. Any write would have joined them in the same way.

**Other places.** An import already ended with a join if it left a head of the first release.

**Cost.** One join block per 256 heads of such a file, so the node's heads differ from the file's.

**Tests.** `TestHistoryImportLimitsHeads` and the case `car_with_many_heads_exceeds_memory`, which now imports all 500,000 blocks.
