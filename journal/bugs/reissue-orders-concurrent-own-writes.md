# A reissue dropped a write, or erased a later one of the same device

**Found by** a model tester of the storage core.

**Symptom.** A flipped bit hid a tablet's intact patch. After `force-ready` the tablet patched another member, and the reissue omitted the hidden patch without a report.
In a second script, drafts that had become readable again superseded a later write that a relay had confirmed.

**Cause.** The reissue took the times of one device's versions for their causal order. A write that is made while another is hidden has not seen it.

**Fix.** Times order only the versions of one writer, and a device gets a new writer at a salvage. A live version counts as a reissue only if it has the key, content, version time and block time of an original.
The first version of the fix omitted the block time, and a second model tester lost a later write that repeated a draft's value (`cases/damage/reissue_erases_equal_later_write.py`).
Any other version stays beside the reissue, as a conflict.

**Rejected.** Comparing the times of the blocks fails when the device's clock is set back.

**Cost.** Two digests in memory for each reissued operation. If a write is destroyed, the device's version from an earlier writer that only this write had superseded
stays as a losing conflict, as another device's version always did.

**Tests.** `TestReissueKeepsAWriteThatALaterOneHasNotSeen`, `TestLateSalvageKeepsAWriteThatWasMadeAfterTheLoss`, `cases/damage/reissue_drops_intact_patch.py`, `cases/damage/late_salvage_erases_later_write.py`.
