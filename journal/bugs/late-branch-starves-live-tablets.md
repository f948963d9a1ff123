# A late branch starved the tablets that had never left

**Found by** a run of 1,000 nodes in which 300 tablets returned with 15,000 offline writes, and reduced to one relay by a model tester.

**Symptom.** Live tablets fell 10,000 blocks behind, and received 20 kB/s on links of 20 Mbit/s. A relay with little spare CPU time never recovered while links were cut.

**Cause.** The relay's work grew with its tablets, and it grew further as they fell behind.

- A new connection's first packs were encoded whole, halved from wherever the tablet was, and encoded again. No other tablet needed those ranges.
- One own write made a pack private, and a start inside a segment had the rest of it encoded.
- Cached packs and short plans waited for the one bulk slot, behind that work.
- A relay with an open query took the few bytes that it had received for the size of a connection, and sent the next one tiny packs.
- Senders did not wait for the edits of a burst, and compressed whole values instead.
- An editor that lagged gave bases to late edits whose conflict had been resolved since. Tablets searched their logs for those, or requested them, and a cut during a request turned the next connection to whole values.

**Fix.** [Shared backlog packs](../shared-backlog-packs.md) has the design, the failed attempts and the measurements.

**Other places.** Packs with whole values were already cached at multiples of 256.

**Cost.** From 16 connections on, up to one block in 64 of a tablet's backlog may be its own. After a burst, a stalled disk delays one push to cellular tablets by 2 s instead of 200 ms.
A relay holds up to 32 MiB of edits that wait to be sealed. No format or message has changed.

**Tests.** The cases `late_branch_starves_live_tablets` and `late_branch_is_encoded_for_each_tablet`. `TestBacklogIsEncodedOncePerPackSize`, `TestCachedPackNeedsNoBulkSlot`,
`TestBurstWaitsForItsEditsUntilTheEditorStalls`, `TestEchoFillsTheHolesOfEachPackWithinItsBudget`, `TestBacklogOfANewConnectionReturnsOwnBlocks`,
`TestLaggingEditorGivesNoBaseToALateEditOfAChangedKey` and `TestOpenQueryKeepsTheSizeOfALongDownload`.
