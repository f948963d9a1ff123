# A revert undid a reissued write from before its start time

**Found by** the model that fixed [the selection of raised times](revert-selects-raised-times-of-earlier-releases.md), as a limit of that fix.

**Symptom.** A tablet of release 10de175 wrote a batch with a raised time, lost the block before it, and reissued the batch after its upgrade. A revert from after that batch deleted one of its keys.

**Cause.** A time counts as possibly raised if it is 1 ms after a superseded version. A reissue keeps the time, but cannot name a destroyed version.

**Fix.** A writer has the hour of its creation, so a block from before that hour may be a reissue. A revert treats its time as possibly raised, whatever the writer's other blocks show.
To reissue such a block within its own hour, the store draws a writer of the next hour.

**Rejected, not built.**

- Naming the destroyed version. If an absent peer has it, replicas would merge the two blocks in different orders, and diverge. An invented version would appear in the key's history as pruned.
- Lowering the block's time by 60 s. A revert would then omit later writes without a report, and a repeated reissue finds its blocks by that time.
- No limit of 60 s for these blocks. A device whose clock is set back writes them too, and none of its writes could be reverted.

**Wrong guess.** The first version of the case checked the key whose writes had raised the time, and passed without the fix: the version before the destroyed one was ambiguous too.

**Still open.** An earlier release that reissues within the hour leaves no sign. Nor does a time that is over 60 s ahead, of the clock at the reissue or of `--since`, as the first release could raise it.

**Cost.** A revert also skips, as `ambiguous`, the first 60 s after `--since` of other blocks that precede their writer's hour: other reissues, those of a clock that was set back, and new writes [until the reissue has ended](reissue-makes-later-revert-ambiguous.md).
An earlier `--since` selects them. A reissue may add a writer.

**Tests.** `TestRevertSkipsAReissuedWriteWithARaisedTime`, `cases/reverts/revert_undoes_reissued_write_before_since.py`. `TestKnownFaultRevertUndoesAnUnrecognizedReissueWithARaisedTime` shows the rest.
