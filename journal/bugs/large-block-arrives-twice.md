# A large block arrives from two relays at once

**Found by** a model tester of sync, with `cases/transfers/large_blocks_arrive_twice.py`.

**How it showed.** A tablet with two relays received 1.72 copies of a 1 MB value, in 68 s instead of 40.

**Cause.** The trial of the standby stopped the upstream's fetch, but a Stop takes effect only after the current pack. The wait for that ended after 3 s, and both relays sent the rest of the block.

**Fix.** A trial waits as long for a large block as for other progress, 20 s. If over 32 KiB then remain, the node closes that connection and starts the other fetch from the saved prefix. The same holds when it leaves one stalled relay for another.

**Rejected.** A Stop that ends a pack at a fragment. The sender's stream encoder has already counted the pack's header, so it needs a new protocol. Waiting for the whole block would let one slow relay hold a tablet for an hour.

**Cost.** One reconnection, and the bytes that were in flight on it.

**Not fixed.** The tester also saw both relays fetch a tablet's slow upload of a large value. Each decides alone, so the scheduler of neither can see that.

**Test.** `TestTrialOfAnotherRelayResumesALargeBlock`.
