# A failed index lookup at a start discarded a saved download

**Found by** the simulator, in seed 351529 of 4a49122: a pruned tablet with a damaged table was killed, and discarded its download at the next start. No data was lost.

**Cause.** `Resume` asks the index whether the target is already merged, and took any error of that lookup for a yes. A passing read error thus cost a whole download, which the same error in a running node does not.

**Fix.** Only a successful lookup discards the chunks. `discardUnneededDownload` repeats it while the download has no sender.

**Cost.** After a crash between an installation and the removal of its chunks, they stay on disk for as long as the lookup fails.

**Test.** `TestFailedIndexLookupAtStartKeepsTheDownload`. The seed fails without this change, and passes with it.
