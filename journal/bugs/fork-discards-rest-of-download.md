# After a fork, the rest of a download arrived only to be discarded

**Found by** a model tester of [an earlier fix](chunk-after-fork-counts-as-progress.md), with `fork_discards_rest_of_download`. No data was lost.

**Symptom.** A fork was marked at a quarter of a download. The other three quarters arrived, and then the whole state again: 2.01 times its bytes.

**Cause.** Only `Download.Next` looked for an outdated target, and it runs after the last chunk of a request, which can be the whole state.

**Fix.** Each other chunk checks `IsTargetOutdated` too, and closes the connection. That is the condition under which `Next` opens a new view, so the next connection cannot repeat the close for the same fork.

**Cost.** One reconnect for each fork or change of lineage during a stream of chunks.

**Test.** `TestForkEndsTheStreamOfOutdatedChunks`.
