# A relay copied an erased value back with the layers of a partitioned root

**Found by** a model tester of the core, with real processes.

**Symptom.** A relay erased a deleted value during a partition. Afterwards it had that value in `cuts/` again, without `erasure_overdue`.

**Cause.** A layer expired if its last cut had fewer blocks than the pruned prefix. The other side's cut had more, and lacked the delete.

**Fix.** Once the store has merged a cut, the library finds the log prefix that the cut includes. The layer expires if that is shorter than the pruned one.

**Rejected.** The contexts of the headers. Each has only the changes since its starting cut, whose layers may be absent.

**Still open.** The file is on the disk from its download until the relay has merged its cut.

**Cost.** One walk of the log for each cut, only with `--retention-age`. After such a partition the relay offers no layers until the root has renewed its first one, within half the age.

**Tests.** `layers_of_partitioned_root_restore_erased_value`, `TestCutOfAnotherPartitionLacksThePrunedBlocks`.
