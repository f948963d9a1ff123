# `after=CID` times out offline for an own block of the first release (open)

**Found by** a model tester of upgrades, on real processes.

**Symptom.** A tablet writes and takes a snapshot under the first release, and is upgraded. Without a peer, a scan with `after` and the CID of that write gives 504. It never returns a wrong value.

**Cause.** This is from reading the first release: its installation of a snapshot deletes the positions of all blocks, and keeps the IDs of only a few. Nothing on the disk says that the block was merged.

**Not fixed.** These designs were considered, and none was implemented.

| Design | Reason against it |
|---|---|
| Take an unknown CID for merged | A read would miss a write of another device. |
| Search the live versions for the block's hash prefix | Each such request would scan the index, and an overwritten block would still be unknown. |

**Workaround.** Connect a peer that stores the block, or read a key whose live version it wrote.

**Test.** `cases/upgrades/after_misses_own_format_1_block.py`, an expected failure.
