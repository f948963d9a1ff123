# One damaged metadata file prevented every start

**Found by.** A model tester of the storage core.

**Symptom.** A tablet with offline writes never started after a flipped bit in `FORMAT`, or a bad sector in `index/CATALOG` or in the
progress of a snapshot download.

**Cause.** Any unknown text counted as a later format, and read errors were returned.

**Fix.** A `FORMAT` without a version is written again, an unreadable catalog causes a rebuild, and an unreadable download starts over.

**Also checked.** An unreadable `LOSS` had the same effect, and now counts as one lost block. A flipped bit in the last two bytes had
[a later fix](flipped-format-version.md).

**Cost.** A directory of a later format whose `FORMAT` is damaged too is not recognised as such.

**Tests.** `TestDamagedMetadataDoesNotPreventAStart`, `cases/damage/damaged_metadata_prevents_start.py`.
