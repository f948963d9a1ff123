# A node of the fourth release shows a reverted put with its late patch

**Found by** a model reviewer of [the stamp `undone`](late-patch-of-other-origin-after-revert.md). It is open, and only a change of that release could fix it.

**Symptom.** An offline patch builds on a reverted put. Newer nodes show the restored document with that patch. A node of 2bb644c shows the reverted put with it, and the revert as a conflict.

**Cause.** That release merges only the live versions that have the winner's origin.

**Proof.** Take a good put G, a bad put B, and a tablet that goes offline while B replicates. In one execution it has only G, in another also B, and its confirmation of B is lost. The reverting node has received the same messages in both, so it writes the same versions.
The tablet has not heard of the revert, and its later patch is the winner, with the origin G or B. Let the old node merge the revert and that patch, and reach no newer node afterwards.

- It shows the restored members with the patch only if a version of the revert has the patch's origin. A version has one origin, so a single version fails in one execution.
- A version for each origin serves both. But in a third execution, in which the tablet never patches, the old node then reports a conflict that nobody has caused, for every reverted key.
- A write that merges both once they have met cannot reach the old node in time. It would only shorten the wrong answer.

**Tests.** `fourth_release_shows_reverted_put`, an expected failure.
