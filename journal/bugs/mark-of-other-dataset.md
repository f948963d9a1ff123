# A mark from a discarded dataset stopped a new relay

**Found by.** A model tester of the operator's tools.

**Symptom.** After `dagkv init` was repeated on a relay, a tablet that had begun to join the first dataset made that relay `recovering`.

**Cause.** The tablet had the relay's mark and no block, so its `Hello` named no dataset, and the mark passed for proof of a rollback.

**Fix.** A node without blocks saves the dataset with its first mark, and names it in `Hello`. Peers of another dataset refuse it.

**Rejected.** Ignoring the marks of a peer without blocks. It may be the only witness of a real rollback.

**Cost.** Such a tablet must be emptied, like one that has merged a block of the discarded dataset.

**Tests.** `TestMarkOfAnotherDatasetProvesNoRollback`, `cases/readiness/mark_of_old_dataset_stops_new_relay.py`.
