# Silent neighbours held every dial

**Found by** a model that read the code.

**Symptom.** In a test of the planner, a tablet with 100 lost neighbours that did not answer did not dial a tablet that it had just discovered. No real fleet has shown it.

**Cause.** A dial that times out is repeated at once, and lost neighbours were dialled before all other tablets. So 64 of them held all 64 dials.

**Fix.** Repeated dials of lost neighbours take at most 24 dials, the least recently tried first.

**Cost.** With more than 24 silent neighbours, one that returns waits about 5 s for each further 24.

**Test.** `TestSilentNeighboursLeaveDialsForOtherPeers`.
