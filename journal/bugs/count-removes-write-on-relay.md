# A relay with all history removed a clone's write on the evidence of a count

**Found by** a review of the design.

**Symptom.** A relay dropped the carrier of a clone's write that was older than a collected purge, or below a floor. A pruned holder dropped such a conflict when it took the relay's state.

**Cause.** Only one of the three inferences from absence asked by hash, and only in an installation.

**Fix.** `joinSide.lacksVersion` overrules every inference on a store that knows all blocks. A receiver with a hole beyond the base asks such a sender by hash about each version that a count would remove.

**Other places.** A carrier of one version of a batch had vouched for the others, so the local check is by version. Two pruned nodes still decide by the count: they have the same bytes whether the version was overwritten 17 times or is concurrent, and keeping it would show false conflicts in every ordinary catch-up. Layers have no such question.

**Cost.** Up to four lookups for each version that a relay infers to be superseded. One more scan of the state for a download into a hole that the sender lacks. A target now sets `KnowsEveryBlock` without a purge too.

**Tests.** `TestStoreWithAllHistoryKeepsACarriedWriteOfAClone`, `TestFloorOfAStoreWithAllHistoryRemovesNoConflict`, `TestFloorOfASenderWithAllHistoryRemovesNoConflict`.
