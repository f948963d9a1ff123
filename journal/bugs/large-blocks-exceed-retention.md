# Large blocks defeated the retention

**Found by** a model tester of the storage core. After 240 batches of 3 MiB, a tablet with a retention of 64 MiB used 724 MiB, and had pruned nothing.

**Cause.** `ProposePrune` rounded its prefix down to one whose heads the log records, which is every 256 blocks.

**Fix.** It calls `readExactPrefix`, as pruning for space and by age already did. The search for the base of a download still rounds, which costs only bytes.

**Cost.** A proposal reads the links of up to 256 more blocks. No attempt failed.

**Tests.** `TestPruneBudgetAppliesToFewLargeBlocks`, `cases/erasure/large_blocks_exceed_retention.py`.
