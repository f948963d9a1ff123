# A revert deletes keys that a damaged store has carried from its index

**Found by** a model tester of the operator's tools.

**Symptom.** A relay was restored, and a pruned tablet with a damaged index wrote its values again. A revert of that tablet deleted 20 of 20 orders that it had only overwritten.

**Cause.** A carrier that is made from an index entry names only the versions that are live in the new store. This is [the fault of forwarded versions](revert-deletes-forwarded-keys.md) with another producer.

**Fix.** Each carrier that has the shape of such a one, with one operation at the time of the block, has unknown predecessors. That covers those which are already stored.

**Other places.** The carriers of unverified versions have the same shape.

**Cost.** The carrier of a whole block with one write looks the same, so a revert reports its key as `pruned` too, unless the node has the original. Its line in a history is truncated.

**Tests.** `cases/reverts/revert_deletes_keys_carried_from_index.py`.
