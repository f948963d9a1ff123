# Paused live queries each held the keys of a batch

**Found by** a model tester of limits.

**Symptom.** 500 live queries and one batch of 10,000 keys killed a tablet.

**Cause.** A round held its list of changed keys, which no budget counted, while it waited for its consumer.

**Fix.** Lists over 16 KiB share 4 MiB per dataset. A round that gets none reads its whole result instead, in small pages. At most four readers of an index list changed keys at once.

**Cost.** Under that pressure a round costs a read of the result, in place of a read of the changed keys.

**Tests.** `cases/memory/live_queries_exceed_memory.py`.
