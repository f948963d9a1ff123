# A feed omits or repeats a version that two blocks carry

**Found by** a model tester of histories.

**Symptom.** After a forward was repeated on a second relay, the gap of a tablet's feed lacked the orders, and a consumer that moved between the relays got them twice.

**Cause.** The line of a version belongs to the block from which the node first learnt it. The second block moves the version's position out of a hole, so the gap missed it too.
And two relays can merge the two blocks in opposite orders.

**Fix.** A gap includes a version that a later block has repeated, unless the log stores its first block.
A feed starts by listing the repeated versions of the covered blocks that follow an uncovered one, and omits them.

**Rejected.** The index has the dots of repeating carriers, but only the last few, none of a filled block, and no way from a dot to a position.

**Other places.** An original that follows its carrier has the same outcomes, and takes the same path.

**Cost.** A gap makes one lookup for each live version that is later than its hole. A cursor from another node makes a request decode the keys of the covered packs after its first uncovered block, and hold 8 B for each repeated version in them.

**Tests.** `cases/feeds/gap_omits_version_that_a_carrier_repeats.py`, `feed_repeats_carried_write_on_another_relay.py`, `TestFeedOmitsAForwardedVersionThatAnotherRelayHasReported`.
