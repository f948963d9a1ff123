# A tablet uploads its backlog to two relays

**Found by** `TestScenarioOnPacketLinks`, which failed in about one of 48 runs on a busy machine, with 1.2 to 1.3 copies of each block on a relay.

**Cause.** After a stall of 2 s the tablet changed its upstream just as the old stream resumed. Its own unconfirmed writes need no claim, so it sent those in flight to the new upstream too, and each relay passed them to the other.

**Fix.** A tablet defers the request of a new upstream while another connected relay has been sent writes that it has not confirmed. Confirmed writes are then claimed like any others.

**Cost.** After such a change the upload starts up to 1.2 s later, or 0.6 s if the previous relay is silent. A closed connection causes no wait.
Neither does a relay that the tablet avoids as slow: waiting for that one broke the 4 s limit of `TestSecondSlowRootIsLeftAsSoonAsTheFirst`.

**Not traced.** In one failure the duplicates were on the tablet. There is no log of that run.

**Test.** `TestChangeOfUpstreamRepeatsNoUploadInFlight`.
