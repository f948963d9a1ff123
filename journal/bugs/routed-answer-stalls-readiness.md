# A restored tablet stayed `joining` with every block

**Found by** the simulator, in seed 23, once a change to pruning had shifted its timing.

**Cause.** A relay's direct answer awaited its tablets' uploads. The answer to an earlier routed request then ended those uploads, and replaced the target.
A connected contact needs a direct answer, but is asked again only when its connection or state changes.

**Fix.** `takeRequests` repeats the direct request while it holds a routed answer of a connected peer.

**Rejected.** Keeping the flag of the direct answer would cover only this order of answers.

**Cost.** One more request in that case. **Test.** `TestContactIsAskedAgainAfterARoutedAnswerReplacesItsDirectOne`, and that seed.
