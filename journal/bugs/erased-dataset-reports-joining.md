# A dataset reported `joining` with no blocks during its erasure

**Found by** the checker of the scenario `quick/depot-moves`, in one CI run.

**Symptom.** A tablet's status of a dataset went from `ready` with 10 blocks to `joining` with none.

**Cause.** The fix of a left dataset's status gave a closed `Node` an empty one. The manager lists a dataset until its store has closed, so for that time the HTTP API served it.

**Fix.** The API answers 404 `unknown_dataset` then, as it does a moment later, and `ListDatasets` omits the dataset.

**Cost.** None. Only that scenario tests it, and only if a sample falls within the close.
