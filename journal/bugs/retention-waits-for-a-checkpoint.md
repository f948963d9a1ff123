# A small retention waits for a checkpoint (open)

**Found by** a model tester of the clients.

**How it shows.** A relay with `--retention-bytes` of 8 MiB had pruned nothing of 25 MB after 60 s, and pruned at 48 MiB. The docs say that it prunes once the log exceeds the retention. No data is lost.

**Cause.** `ProposePrune` ends its prefix at the last checkpoint, and exceeding the retention causes none.

**What a fix needs.** A checkpoint when the prefix would end after the last one. That changes when every node with a small retention prunes, so the cases that set one must be rerun. None was attempted.

**Test.** `TestKnownFaultRetentionWaitsForACheckpoint`.
