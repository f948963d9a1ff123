# A restart forgot a withdrawal that the disk had refused

**Found** as a limit of the fix for `cases/full_disks/full_disk_hides_withdrawn_confirmation.py`, a model tester's case.

**Symptom.** A tablet with a full copy-on-write file system learned that its relay was wiped, and restarted. Its only copy of 20 writes then counted as replicated, and could be pruned.

**Cause.** The evidence was overwritten in place in `REFUTED`, which needs free space on such a file system.

**Fix.** The node removes that file if the overwrite fails. A start that finds only the marker `REFUTED.allocated` takes every confirmation as refuted, until a peer counts the blocks again.

| Option | Verdict, by reasoning |
|---|---|
| Rename the file | A rename needs metadata space, for which a removal may use the file system's reserve. |
| The removal without a marker | The first start after an upgrade or a restore would withdraw every confirmation. |

**Limits.** A disk that refuses the removal too still loses the evidence. So did [a kill before the next step of maintenance](kill-forgets-withdrawal.md).
The node learns it again from that peer.

**Cost.** After such a restart, writes that a peer still has count as unreplicated, and are not pruned, until the node reaches one.

**Test.** `TestRestartKeepsAnUnsavedWithdrawal`, with injected errors. It has not run on a real copy-on-write file system.
