# A tablet uploads its backlog to two relays

**Found by** `TestScenarioOnPacketLinks`, which failed in about one of 48 runs on a busy machine, with 1.2 to 1.3 copies of each block on a relay.

**Cause.** After a stall of 2 s the tablet changed its upstream just as the old stream resumed. Its own unconfirmed writes need no claim, so it sent those in flight to the new upstream too, and each relay passed them to the other.

**Fix.** A tablet defers the request of a new upstream while another connected relay has been sent writes that it has not confirmed. Confirmed writes are then claimed like any others.
That alone left 2 failures in 77 runs on an overloaded machine. A cut loses the confirmation, and the next relay gets the writes through the tree just after its request.
So a tablet also claims up to 256 unconfirmed writes that it has sent to another relay, if there are at least 32. That costs a round trip.

**Cost.** After such a change the upload starts up to 1.2 s later, or 0.6 s if the previous relay is silent. A closed connection causes no wait.
Neither does a relay that the tablet avoids as slow: waiting for that one broke the 4 s limit of `TestSecondSlowRootIsLeftAsSoonAsTheFirst`.

**Not fixed by this.** With twenty copies of the scenario on four cores, 4 of 103 runs failed before that claim and 5 of 138 after it, so the rate has not measurably changed. Traces show two more paths. A standby that resumes an interrupted catch-up fetches the backlog at the same time as the upstream.
And a tablet that is cut and returns at once reaches the second relay before the tree does. Both relays then push the backlog to each other, since a tablet's own blocks never require a claim between relays.
In two failures the duplicates were on the tablet, and neither has a trace. [A later fix](cut-upload-reaches-two-relays.md) covers these paths.

**Tests.** `TestChangeOfUpstreamRepeatsNoUploadInFlight`, `TestUnconfirmedUploadIsClaimedAtTheNextRelay`.
