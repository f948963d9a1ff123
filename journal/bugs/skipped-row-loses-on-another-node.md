# A delayed put on another node overwrote a value that an import has skipped

**Found by** a review of [the fix for one node](skipped-row-loses-to-older-ticket.md).

**Symptom.** A put has a ticket of one relay. An import on another skips the key as unchanged. The put then gets 200, and supersedes the value.

**Cause.** A skipped row writes nothing, so the first relay receives the same bytes whether or not the import has run.

**Fix.** An import that has skipped a row ends with one join block, before it returns. A node that merges another's join block counts it as a confirmation of every key, so an older ticket without a grace period gets `stale_ticket` for any overwrite, and its client repeats the write.
Join blocks exist in every release since the second, and have no feed line.

A node that has not merged that block cannot know of the import. So it gives the same answer to any request without a grace period that arrives over 5 s after its ticket, plus `ticket_age`.
A shorter limit would narrow the gap further, but a client whose round trip exceeds it could overwrite nothing.

**Rejected.**

- Write each row. A repeated import then rewrites every key, which the promise of the skip rules out.
- Replicate the hashes of the skipped keys. No block that 2bb644c accepts has room for them.
- A marker with a time, or one for each group of rows. It would stop the concurrent imports of other relays, which no client can repeat, and an importer's fast clock would defeat every grace period.

**Cost.** One block and one fsync per such import, and one further round trip for each overwrite in the fleet whose ticket precedes that block or has expired.
A client with a round trip of over 5 s needs `grace_period`, which the Go client adds by itself.

**Still open.** The put supersedes the value if its header arrives within 5 s of its ticket, by that node's clock, and the node has not merged the block, as across a partition or after a snapshot that stands in for it. It always does on 2bb644c. So does a request with a grace period, such as an import.
Across a partition only a write of the row could prevent that. A call in the process of a dataset's only relay writes no block, since a ticket of a tablet's API is then the only other one. `--overwrite` avoids all of these.

Three pairs of executions limit a fix across a partition:

- The tablet receives the same input whether or not the import has run, so it must accept the put, and that supersedes the value.
- The importing relay receives the same input whether or not a put is delayed anywhere. Some tablet of a fleet is always offline, so it would have to write every unchanged row, which the promise of the skip rules out.
- The put's block is the same as that of an ordinary offline edit whose ticket follows the import, unless clocks decide. So the relay could only write the value again as a conflict of every offline edit that is concurrent with a skipped row, from a durable record of the skipped keys.

**Failed attempts.** The last was built, from the confirmations in memory. When the relay merged a put or a delete that was dated before the skip and superseded the skipped value, it wrote that value again as a conflict.
The case passed in both forms below. The measurement had 100 ordinary offline puts and one abandoned put, all dated about 3 s before an import of the unchanged file.

| Form | Result |
|---|---|
| Any time before the skip | The abandoned put kept the imported value, but so did all 100 ordinary puts. After a nightly import, each offline put of that day would conflict with the value that it has knowingly replaced. A restart of the relay before the tablet's return still lost the value. |
| At most 2 s before the skip | No ordinary put had a conflict, but the abandoned one superseded the value. |

**Not tried.** The second form with a window of 5 s would complement the expiry, as far as the clocks agree. It needs the time of every skip of every key, on disk, until the last offline tablet has returned.

**Tests.** `abandoned_put_across_partition_overwrites_later_import` is an expected failure. The fix has `cases/abandoned_writes/abandoned_put_on_other_relay_overwrites_later_import.py`, `TestSkippedRowDefeatsAnOlderTicketOfAnotherNode`, and the expiry has `long_delayed_put_across_partition_overwrites_later_import` and `TestExpiredTicketSupersedesNoVersion`.
