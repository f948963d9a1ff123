# Upload probes form a cycle and block every later recovery

**Open.** Found by a model tester of the upload barrier, on real processes. The figures here are that tester's.

**Symptom.** Every wiped tablet stays `joining` in an idle, converged and connected fleet, also after a second wipe. No wrong answer was seen.

**Trigger.** Gateway tablet G has the subscribers S and T, which are connected to each other. S has uploaded within 15 s. As a recovery's request arrives, the link between G and S stalls for about 3 s,
G loses its route, and S gains one. G then follows T, and T follows S. With a stall of 2 s, 4 of 4 runs passed; with 2.6 to 3.4 s, all failed.

**Cause.** `mayProbe` restricts probes to tree edges, but only when a probe is sent. G's delayed probe reaches S, S probes T, T probes G, and G's answer counts its open probe of S.
The three cutoffs await each other: `repeatUploadProbes` ignores the relation, and an open probe keeps `HasUploads` set. A build with traces showed that order.

**Regression.** 8d84cad widened the bug to any S that has sent blocks within 15 s or is in the middle of a frame. The case failed 2 of 2 runs there, 0 of 2 at its parent, and 0 of 3 at release ca10ffe.
That release has the same deadlock if S announces `HasUploads` (1 of 3 runs of a variant). So an undo would only narrow the bug, and would restore the backward read that 8d84cad fixed.

**Failed attempt.** Every cycle has an edge that is not a subscriber edge. So b9b7680 ended a probe whose session had not been such an edge for 15 s, and let the origin start a further round.
The case and the barrier cases passed. Another model tester then made a wiped tablet read backwards in 4 of 4 runs, where ca10ffe does not: the forwarding tablet took a shorter route through the wiped tablet itself.
From reading, the next round misses that route, since `checkUploads` neither probes nor awaits the origin. A wrong answer is worse than this hang, so the commit is undone.
`cases/readiness/route_through_wiped_tablet_ends_upload_barrier.py` guards against it. A fix must also make the recovering device await the uploads that it forwards.

**Test.** `cases/readiness/probe_cycle_blocks_recoveries.py`, an expected failure. Ten further runs on a busy machine all failed at its own assertion, and none in the set-up.
