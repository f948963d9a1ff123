# One damaged record of an orphan file hid the rest of that file

**Found by** the model that fixed [the start on a full disk](retained-index-prevents-start.md), by reading. A unit test shows it; it was not run on real processes.

**Symptom.** After one flipped bit in the payload of an orphan, `ReadOrphans` omitted the intact later records of its file. Their writes would have been reported as lost instead of reissued.

**Cause.** The scanner returns a record without a pack for such damage in a `.pack` file, and the reader took that for the end of the file.

**Fix.** `ReadPackAt` continues to the next record that has a pack. It costs nothing.

**Test.** `TestDamagedRecordOfAnOrphanFileDoesNotHideLaterOnes`.
