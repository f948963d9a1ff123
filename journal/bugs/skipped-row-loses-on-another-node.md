# A delayed put on another node overwrites a value that an import has skipped

**Found by** a review of [the fix for one node](skipped-row-loses-to-older-ticket.md).

**Symptom.** A put has a ticket of one relay. An import on another skips the key as unchanged. The put then gets 200, and supersedes the value.

**Cause.** A skipped row writes nothing, so the first relay receives the same bytes whether or not the import has run.

**Still open.** No fix was built. It is no limit, since nodes could store more. The options:

- Write each row. A repeated import then rewrites every key, which the promise of the skip rules out.
- Replicate the confirmations. That needs a new message, a hash of each skipped key for every node, and a clock to order them against tickets. It would not help across a partition.
- Write one marker per import. Each request in flight in the fleet would be refused, and the marker would be a key in 2bb644c.

`--overwrite` avoids it.

**Tests.** `cases/abandoned_writes/abandoned_put_on_other_relay_overwrites_later_import.py`, an expected failure.
