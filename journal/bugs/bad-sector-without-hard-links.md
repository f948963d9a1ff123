# Without hard links, a bad sector in the log prevented every start

**Found by.** A model developer who read the salvage code. A test confirmed it.

**Symptom.** The start failed with "cut the damaged log: input/output error".

**Cause.** The salvage links the damaged segment into `salvage/`. Android and FAT refuse links, and the copy that replaces the link failed at the bad sector.

**Fix.** The original then moves to `salvage/`, and so later to `unreadable/`. The log gets a copy with zeros for the unreadable pages.

**Rejected.** Salvaging that copy instead would delete a file that was never read completely.

**Cost.** A crash between the two renames leaves the log without that segment, and the salvage then ingests all of it.

**Test.** `TestBadSectorDoesNotPreventAStartWithoutHardLinks`.
