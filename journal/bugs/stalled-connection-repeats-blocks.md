# A stalled connection delivered its blocks a second time

**Found by** a model tester, who traced one failure of `TestScenarioOnPacketLinks` with 1.39 copies of each block against a limit of 1.1.

**Symptom.** A tablet received 1.40 copies of a backlog, or a relay 1.38 copies of an upload, after one connection had stalled for about 3 s.

**Cause.** The tablet rightly moved to another relay, but left the silent connection open, and TCP retransmitted its bytes when the path returned.
The scheduler closed a preempted catch-up only after a first byte, so not one that stalled at its first pack. Nothing closed a stalled upload, and a close would still have sent the queued bytes.

**Fix.** A tablet ends the session of a silent relay whose catch-up another peer has finished, or that has been sent writes which the new upstream is fetching. It closes that socket with a reset.

**Other places.** A relay that is paused with the upload already in its socket buffer still reads it. The scenario's log was not kept, so that its failure had this cause is an inference: it did not recur in 279 runs.

**Cost.** One more handshake with that relay when its path returns.

**Tests.** `stalled_catch_up_arrives_twice`, `stalled_upload_arrives_twice`.
