# The loss of a source relay reused a stale answer

**Found by** a model tester that read [the fix for unanswered relays](unanswered-relay-ends-upload-barrier.md). It was reproduced in a test of the state machine, not on real processes.

**Symptom.** A recovering device waited for its only source relay. When that relay was revoked or returned restored, the device became ready with another relay's answer from a minute earlier.
An upload that had moved to that relay since was not awaited.

**Cause.** A relay counted as late only after the answer of another required relay. But the loss of a source relay makes every relay required, with the answer that it has given as a contact.

**Fix.** The answer of any relay starts that interval.

**Cost.** An intact source relay that answers 15 s after another contact now causes a further round too, which counts towards the limit of two.

**Test.** `TestLossOfAnUnansweredSourceRelayVoidsTheAnswersOfOtherRelays`.
