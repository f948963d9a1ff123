# `--until-current` passed while the peer still needed this node's blocks

**Found by** a model tester of the operator's tools.

**Symptom.** The check before a wipe passed in three situations in which the wipe destroyed the last copy:

- The only relay had a flipped bit in a large value, and was repairing it from this tablet over a slow link.
- A pruned relay had a damaged index, and discarded it just after its answer.
- The successor of the only relay had started from a tablet's backup, and was still fetching the history.

**Cause.** The check asked whether the peer had merged the heads. That also holds for damaged blocks, and for those in a hole.

**Fix.** The answer has a flag, which denies the check. A node sets it while it knows of damage, and, for a relay that asks, while it fills a hole with blocks that the asker has not refused.
A repair that every peer refuses is given up after 20 s, or ends in a rebuild.

**Gaps of that fix.** Another model tester passed the check in two more ways:

- A restart of a pruned relay forgot its index damage. The empty file `index/SUSPECT` now makes the next start verify the index, and sets the flag until then. Taking the file for proof would discard an index after a passing fault.
- A cut of 1 s between the relays let a tablet's answer count. A check now remembers the relays that it has seen, so one that has left for good ends it only by its timeout; a new check accepts a tablet.
  At first it saw them only once the node was current, and forgot a relay that was cut during the upload.

**Rejected.** Comparing the announced counts of unstored blocks would wait for ever on a peer with a retention, or on a block that is lost for good.

**Cost and limits.** One optional field. The check waits for any repair or rebuild of the peer, also one that does not concern this node's data, so it does not end while the only peer's disk refuses the repair.
A peer of an earlier release does not set the flag, and no peer can report damage that it has not found yet.

**Tests.** `TestCopyCheckWaitsForTheRepairOfThePeer`, `TestCopyCheckRejectsAPeerWithADamagedIndex`, `TestCopyCheckRejectsASuspectIndexUntilItsVerification`, `TestCopyCheckOfARelayWaitsForTheFillOfItsPeer`,
and the cases `until_current_trusts_damaged_relay`, `until_current_trusts_damaged_index`, `until_current_trusts_restarted_damaged_index`, `until_current_falls_back_to_tablet`, `until_current_forgets_relay_of_upload` and `until_current_ignores_only_history`.
