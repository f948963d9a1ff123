# Two concurrent puts merged into one document

**Found by** a model tester of reverts, documents and purges.

**Symptom.** After a write from a fast clock, two devices replaced an order concurrently. The document mixed the members of both, without a conflict.

**Cause.** Both versions had the superseded time plus 1 ms, and the origin was only a time.

**Fix.** The origin also has a checksum of the plain value, which patches keep in the stamps. Stamps without one match any, so documents of earlier releases still merge.

**Rejected.** The version's hash changes when a write is reissued. Never merging two plain values would still merge their patches.

**Cost.** Up to 22 bytes per patched document, and a CRC per read of a plain one. A node of an earlier release ignores the checksum and drops it when it patches, so it still shows the mixture.

**Tests.** `TestValuesOfOneTimeHaveDifferentOrigins`, `TestModel`, `cases/clocks/concurrent_puts_merge_after_fast_clock.py`.
