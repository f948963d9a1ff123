# Missing bases made a tablet download its backlog four times

**Found by** a model tester of the [fix for a stream without bases](bug-missing-bases-stall-stream.md), which had caused it.

**Symptom.** A tablet that lacked 1% of the bases of 100,000 edits received 10 MB over 9 connections, instead of 2.5 MB over one (`missing_bases_repeat_received_packs`).

**Cause.** The decision to reconnect counted round trips, and ignored the bytes that it discarded: up to a send window of 4 MiB, again and again.

**Fix.** The tablet reconnects only if at most 64 KiB are waiting.

**Test.** `TestLargeBacklogWithoutBasesIsNotDiscarded`.

**Cost.** A larger backlog takes one round trip for each pack without a base.
