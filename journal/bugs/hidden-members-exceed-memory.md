# One read of a document with hidden members killed a tablet

**Found by** a model tester of limits.

**Symptom.** Four patches of 1 MiB lost to a removal. The merge was `{"id":1}`, and one read took 277 MiB.

**Cause.** Each leaf below the removal was expanded into a node, a branch and an entry: about 330 B for 6 B of JSON.

**Fix.** A hidden node stays collapsed. Reads count its conflicts from the text, and expand only those that they list. A patch or a revert expands them, and fails with `ErrTooLarge` above 131,072.

**Rejected.** Refusing the read would break the promise that a merge is readable up to 4 MiB.

**Cost.** 8 B per node. A conditional patch can no longer clear over 131,072 hidden members; a put does.

**Tests.** `cases/memory/hidden_members_exceed_memory.py`, `TestHiddenObjectIsReadWithoutAnEntryPerLeaf`.
