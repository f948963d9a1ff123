# A repoll of the relays left a request to a tablet unanswered

**Found by** the simulator, in seed 357 of a development build, and in seed 613 at commit a76866c.

**Symptom.** A replaced relay had every block, and stayed `joining`.

**Cause.** A repoll changes the request ID, which voids every answer in flight. It asked only the relays again. A connected tablet counted as asked, so its target stayed unanswered until it reconnected.

**Fix.** A repoll makes every open request due again. The only other change of the request ID starts a recovery, which has no open request.

**Cost.** One more request per unanswered contact and repoll.

**Test.** `TestRepollRepeatsTheOpenRequestToATablet`. A model tester of the upload barrier found it on real processes too: `cases/readiness/repoll_drops_answer_of_neighbour.py`.
