# After a rebuild, a peer's wipe omits the writes of some runs

This is open.

**Found by** a model that followed a tester's lead. It was reproduced in a unit test only.

**Symptom.** A tablet wrote in 20 offline runs, had all writes confirmed, and rebuilt its index. After the relay's wipe it counted 16 of its 20 unreplicated writes.
Of 36 combinations of runs, confirmations and checkpoints, 6 gave too low a count, never 0. In each of them, 17 or more runs were confirmed at once.

**Cause.** The salvage replays the records of evicted writers, and appends their entries to the outbox, which evicts later writers. The newest one can be among those, so the device never asks for its count.
A returned genesis writer stays confirmed, which prevents the withdrawal of the evicted writers. Returned entries also lack their log positions, so their withdrawn blocks get no second copies and can be pruned.

**Wrong guess.** The lead was that a pruned founder gets its genesis writer as the newest entry. Only the test harness does that, by writing the genesis block again into the emptied store.

**Rejected,** by reasoning.

- Skipping the entries that the salvage itself has evicted. The oldest writers would then stay at the end of the outbox.
- Skipping the writers of the file `EVICTED`. The rebuilt index would lack their entries, which the detection of forks reads.

**Test.** `TestKnownFaultRebuildReordersTheOutbox`.
