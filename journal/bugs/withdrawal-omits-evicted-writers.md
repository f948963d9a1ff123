# A withdrawal omitted the writes from before the last 17 runs

**Found** as a limit of [the withdrawal of confirmations](status-trusts-wiped-peer.md), by the model that built it.

**Symptom.** A tablet had written in 20 runs. After the wipe of its only relay, `unreplicated_blocks` was 17. The older writes had no second copy, and could be pruned.

**Cause.** A withdrawal changes an entry of the outbox, which [evicts](../outbox.md#evicted-writers) all but the last confirmed writers.

**Fix.** The earlier writes are ancestors of those in the outbox. Once that has lost its last confirmation, one commit makes them all unreplicated, and the next confirmation reverses it.
The evicted entries give their number. A scan of the log gives their positions, and finds by their author the writes without any entry: of earlier store formats, or evicted before a rebuild.
That is a step of maintenance, so it is repeated after a crash or a rebuild.

| Option | Verdict, by reasoning |
|---|---|
| Return one evicted entry to the outbox per withdrawal | One round trip and one commit per run of the device, and the count is too low meanwhile. |
| Return all of them | Each commit copies the outbox, and a peer confirms only 15 writers per round trip. |
| Entries for the writers that the scan finds | Those of a former disk may have further blocks, which would pass for a fork. |

**Wrong guess.** The first version also counted the genesis block of an evicted writer, which every peer has.

**Limits.** A pruned write without an entry is not counted. On a full disk the earlier writes are not counted before that commit. In both cases the count is above 0.

**Cost.** One scan of the stored log, with its keys, which delays other maintenance and ends at the next confirmation. The count is too high while a peer has only some of the earlier writes,
and includes the stored writes of a former disk of the device. A new index key, `ae`, which earlier releases ignore.

**Tests.** `TestWithdrawalIncludesEvictedWriters`, `TestWithdrawalOfEvictedWritersIsDurableAndEnds`, `cases/confirmations/withdrawal_omits_earlier_runs.py`.
