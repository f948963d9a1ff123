# An upload left a relay that had not answered

**Found by** the model that fixed [moved uploads](upload-barrier-loses-moved-upload.md), as a limit of that fix. It was then reproduced on real processes.

**Symptom.** A wiped tablet had shown `done`, and returned `open` while its neighbour was uploading that write. The neighbour's relay had been killed, and the neighbour had moved to a relay that had already answered.

**Cause.** Only the end of a cutoff started a further round, and a relay that has not answered has no cutoff. Its next run knows nothing of the upload.
The same mistake: a relay that is cut off for over 15 s has forgotten the upload too, and a revoked one never answers.

**Fix.** An answer covers the last 15 s of its run. If the round's first answer precedes that interval, or a relay stops being required without an answer, the device asks every relay again.
A relay states its uptime during its first 15 s, and the round waits for the end of those.

| Rejected, without an implementation | Reason |
|---|---|
| A further round after any answer from the first 15 s of a run | It delays every recovery that follows a relay's start, also with a single relay. |
| A further round while the relay is still unreachable | A relay that is only cut off can lose the upload at any later time. |
| Unlimited rounds | A tablet that reaches its relays only in turn would never serve. |

**Limits.** Late answers cause at most two rounds. A relay of commit 10de175 neither states nor forwards an uptime, so a restart behind one counts only if it delays the answer by 15 s.
A holder that has no connection at the round's first answer is still out of reach.

**Cost.** One optional field in `Heads`. After a relay's return or revocation, a waiting device needs one more round, up to 15 s later.
That round also waits for the uploads that have begun since, and for a relay that has gone down since its answer.

**Tests.** `TestReplacedDiskFollowsAnUploadFromARelayThatHasNotAnswered`, `TestLateAnswersCauseALimitedNumberOfRounds`, `cases/readiness/unanswered_relay_ends_upload_barrier.py`.
`TestBarrierEndsOnlyWithAnAnswerOrARevocation` had required readiness at the revocation itself, and now requires exactly one further answer.
