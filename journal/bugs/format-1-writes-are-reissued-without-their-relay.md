# Confirmed format 1 writes were reissued while their relay was out of reach

**Found** as the open part of [an earlier fix](salvage-reissues-confirmed-format-1-writes.md).

**Symptom.** A rebuilt, pruned tablet caught up from a relay that had the tablet's format 1 writes only as state. It reissued them, and an overwritten value returned as a conflict.

**Cause.** No node in reach could recognise the blocks by ID.

**Fix.** A version has a prefix of its block's hash, so a live one proves that the state includes that block, and with it the device's earlier writes. Those count as merged.
A block that is older than an earlier orphan proves nothing, since it may be a late one of a former disk.

**Open.** The writes after the last one with a live version are still reissued. The state is the same whether they were overwritten after they had merged, or were concurrent with that overwrite and never sent.
Only a node with their blocks can tell, and omitting them could drop the only copy.

**Cost.** One read per key of those orphans before a reissue.

**Tests.** `TestLiveVersionKeepsEarlierFormat1WritesFromAReissue`, `TestKnownFaultOverwrittenLastFormat1WriteIsReissued`.
