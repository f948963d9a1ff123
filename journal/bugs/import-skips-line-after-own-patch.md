# An import skipped a value that followed its own patch

**Found by** a model tester.

**Symptom.** A file had a value, a patch of it, and the first value again. The last line counted as imported and had no effect.

**Cause.** The import took its own patch for somebody's edit, and the last line for the object on which that builds.

**Fix.** A block whose patches build on no stamps of another call counts as the import's own, so a later row replaces it. After the import's first patch, a row is no longer skipped as the origin of a version that is newer than that patch. It is refused instead.

**Other places.** Additions behave as patches. Ownership is recorded for each block, since a set of keys would not fit a tablet.

**Cost.** A patch row reads its key's value once more. If one patch of a block builds on another call's, a later value of any key of that block is refused.

**Tests.** `TestImportedValueUndoesOnlyThePatchesOfItsImport`, `cases/imports/import_skips_later_line_after_own_patch.py`.
