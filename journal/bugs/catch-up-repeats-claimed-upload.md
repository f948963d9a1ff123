# A relay's catch-up repeats a claimed upload

**Found by** a model tester of the scheduler, from a lead, with `cases/transfers/relay_catch_up_repeats_claimed_upload.py`.

**How it showed.** A tablet forwarded 1,000 blocks of its relay, which then returned with the same. The root received 1.61 copies of each.

**Cause.** A catch-up between relays does not wait for a claimed upload. The upload went on for 256 duplicates, and for what was in flight by then.

**Fix.** The scheduler records the last block of an upload of 128 or more. Once another relay's catch-up, claim or delivery includes it, the upload's next fragment closes the connection.
That [caused a stall](slow-relay-ends-fast-upload.md), so now only a delivery counts.

**Rejected.** Waiting for the upload, which would delay the fleet's writes by a slow tablet.

**Cost.** One reconnection of the tablet, and the bytes in flight. An upload that ends in a block that the other relay lacks [is still repeated](one-more-block-repeats-claimed-upload.md).

**Test.** `TestCatchUpOfARelayEndsTheSameClaimedUpload`.
