# Verify did not read the second copies

**Found by.** A model tester of the storage core, as a lead without a script.

**Symptom.** `verify` missed a bad sector in `copies/`, so an unreplicated write stayed without its second copy.

**Cause.** A copy file was read only if its original failed.

**Fix.** `Store.repairCopyFiles` checks every frame of each copy file, and writes a damaged file again from the log. The old file stays until each of its unreplicated packs has a new copy.
If that fails, `verify` reports a problem. `Files.CheckFile` was not used, since it takes a zeroed last sector for a torn write.

**Not covered.** The scrub reads no copies, and nothing reads the copy of an intact record in a segment.

**Cost.** `verify` also reads `copies/`.

**Test.** `TestVerifyReplacesADamagedCopyFile`.
