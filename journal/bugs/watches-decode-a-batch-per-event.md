# Watches decode a batch for each event

**Found by** a model tester of limits.

**Symptom.** Twelve watches at twelve batches of 10,000 orders got about 1,100 events in 20 s of CPU time.

**Cause.** A watcher took a slot for one event, and only a slot keeps a pack from the collector. With more watchers than slots, each event decoded its pack again.

**Fix.** A watcher that has had to decode its pack again keeps its slot for four times the duration of that decoding. A timer returns the slot if one event takes the consumer over half of that duration, so a stalled consumer retains nothing.

**Rejected.** A page of events for each decoding would be memory of each watch, and a page of 16 kB would still decode such a batch 250 times.

**Other places.** Index updates take a slot for a whole pack.

**Cost.** While such watches catch up, another watch or an index update waits up to five times as long for a slot. A consumer that is slower than the decoding still causes one for each event.

**Tests.** `cases/feeds/watches_decode_a_batch_per_event.py`, `TestTurnKeepsASlotOnlyForAConsumerThatReads`.
