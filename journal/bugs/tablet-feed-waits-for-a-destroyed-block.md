# A tablet's feed answered 504 for ever to a cursor with a destroyed block

**Found by** a model tester of the clients.

**Symptom.** A consumer read an offline tablet's feed past its own write, and the tablet was restored from an earlier backup. The relay answered 410 to that cursor. The tablet answered 504 for good, so the mirror never started again.

**Cause.** Only a relay asked whether the block of a cursor still exists.

**Fix.** A tablet asks its peers too. Its relay answers the new predicate `absent` with the result of its own probe, and so does a tablet on the route.

**Failed attempts.** The first version asked the relay only whether it had merged the block. A tablet of a cut-off relay then answered 410 where it is only behind, and the relay answers 504.
In the second, a tablet on the route only forwarded the query. A model tester got a false 410 for a block that this tablet was still sending: `cases/feeds/gateway_hides_feed_cursor_block.py`.
A third gave 410 while another tablet was uploading the block to the relay, so the relay now asks such tablets too: `cases/feeds/feed_cursor_expires_during_upload.py`.
It does not for its own feed, where one stalled uploader would prevent every 410.

**Cost and limits.** One query per peer every 2 s while such a request waits. An earlier release refuses the predicate, so the tablet answers 504 until its route is upgraded.

**Tests.** `TestProbeOfATabletNeedsTheDenialOfARelay`, `cases/feeds/feed_cursor_stuck_on_restored_tablet.py`.
