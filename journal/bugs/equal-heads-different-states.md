# Nodes with equal heads kept different states

**Found by** an earlier fix whose commit was lost, and reproduced from its subject.

**Symptom.** A verification left a superseded version whose name the peer had.

**Cause.** With more heads than a base can name, the base was short. A version after it that the peer did not count made its key "ahead", so it was never requested.

**Fix.** A verification takes the whole log as its base if the peer has every local head, as an installation does.

**Other places.** None.

**Cost.** None.

**Tests.** `TestVerificationTakesNoKeyForAheadOfAPeerWithEveryHead`.
