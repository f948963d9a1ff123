# Missing bases made a tablet download its backlog four times

**Found by** a model tester of the [fix for a stream without bases](missing-bases-stall-stream.md), which had caused it.

**Symptom.** A tablet that lacked 1% of the bases of 100,000 edits received 10 MB over 9 connections, instead of 2.5 MB over one (`missing_bases_repeat_received_packs`).

**Cause.** The decision to reconnect counted round trips, and ignored the bytes that it discarded: up to a send window of 4 MiB, again and again.

**Fix.** The tablet reconnects only if it discards at most 4 KiB for each round trip that it saves.

**Failed attempt.** A fixed limit of 64 KiB. A model tester showed that a long queue of small packs then stalled again, for over 100 s (`missing_bases_stall_live_edits`).

**Test.** `TestLargeBacklogWithoutBasesIsNotDiscarded`.

**Cost.** A backlog of larger packs takes one round trip for each pack without a base.
