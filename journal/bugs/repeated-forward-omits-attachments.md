# A repeated forward omits attachments

**Found by** a model tester of the datasets.

**Symptom.** The forwarder's relay lost its disk before the photos had reached the second relay. A forward there printed `copied`, and 10 of 10 photos stayed unavailable in the new dataset.

**Cause.** Content was copied only with a version that the destination lacked.

**Fix.** After each commit, the forwarder reads the destination's live versions of the compared keys, and copies the content that this node lacks there.

**Other places.** A reference that a patch in the destination has taken over is covered too.

**Cost.** Each run reads every selected value of the destination. A reference can be visible shortly before its content, as after a tablet's upload.

**Tests.** `cases/attachments/repeated_forward_omits_attachments.py`, `TestForwardCopiesTheContentOfAReferenceThatTheDestinationHasPatched`.
