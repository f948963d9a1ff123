# An upgraded node waits for a verdict that no peer of the fourth release can give

**Found by** a model tester of the operator's tools. **It is open.**

**Symptom.** A pruned node whose peers all run 2bb644c stops merging after one late forwarded edit of a key with over 16 overwrites.

**Cause.** The version is [undecided](../undecided-versions.md), and `collectVerdicts` counts only peers with that capability.

**Options.** Merging as that release does would replace the wait with a false conflict until the next verification. Asking the peer for the key's live versions hides a true conflict if the peer has a later write, which failed 3% of the simulator's seeds before.
A listing together with the peer's heads could be exact, and is not built. The wait stays, since it keeps the data and ends with the upgrade of one peer.

**Test.** `upgraded_tablet_stalls_behind_earlier_relay`, an expected failure.
