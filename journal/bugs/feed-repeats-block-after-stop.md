# A feed that is stopped repeats its last block

**Found by** a model tester of the clients.

**Symptom.** After a relay's SIGTERM, a consumer that saved its cursors processed one block twice.

**Cause.** The feed yielded a block, and then read its merges. That read failed with the canceled context, so the last cursor did not cover the block.

**Fix.** The feed reads a block's merges before it yields the block. Past 1 MiB of them it reads the rest afterwards, and ignores a cancellation meanwhile.
If one of those reads fails, the cursor covers the block and needs a reset, since a merged line is missing.

**Rejected.** Ending without a cursor would repeat the block inside a followed feed of all datasets, which retries by itself.

**Other places.** The feed of all datasets has the same code.

**Cost.** A feed holds up to 1 MiB of merges and one more document.

**Tests.** `cases/feeds/feed_repeats_block_after_relay_stop.py`, `TestCanceledFeedReportsEachBlockAndMergeOnce`. No test makes a read fail after the first 1 MiB.
