# One more block makes a relay repeat a claimed upload

**Found by** a model tester of [an earlier fix](catch-up-repeats-claimed-upload.md).

**How it showed.** A tablet forwarded 1,000 blocks of its relay and one later block of another tablet. The relay returned with the 1,000, and the root received 1.62 copies of each, as before that fix.

**Cause.** An upload is closed only once nothing of it is missing. This one is stopped after 256 duplicates, and what is in flight by then arrives too.

**Not fixed.** With one final block per writer the case still has 1.61 copies. Closing an upload that still has missing blocks was not tried: it can [leave them to a slower relay](slow-relay-ends-fast-upload.md), and a stall is worse than duplicates.

**Test.** `cases/transfers/one_more_block_repeats_claimed_upload.py`, an expected failure.
