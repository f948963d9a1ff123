# Waiting batches and change feeds held memory outside every budget

**Found by** model testers of the HTTP API. 326 batches with `wait=relay`, or 15 feeds with a cursor of 4 MB, killed a tablet at 256 MiB.

**Cause.** Both released the lease of their body, and then waited with the result or the parsed cursor.

**Fix.** Such a request is charged to a budget of its own before it writes or parses, and gets 503 if that is exhausted. Keeping the body's
lease was rejected: the wait has no bound and its client is not stalled, so one offline batch would have blocked all large writes.
A batch without a wait keeps a part of the body's lease until its response is sent.

**Cost.** A tablet admits 13 waiting batches of 10,000 operations instead of 640.

**Tests.** `TestLargeWaitingRequestsAreRefusedPastTheirBudget`, and the cases `waiting_batches_exceed_memory`, `long_feed_cursors_exceed_memory` and `large_feed_cursors_exceed_memory`.
