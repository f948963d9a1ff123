# On a low disk the export ignored the orphans that supersede a retained index

**Found by** a model tester of the retained index.

**Symptom.** A tablet with 2 MB free exported the old values of its retained index. The import hid its acknowledged update and revived its deleted key on every node.

**Cause.** [The rebuild on a full disk](retained-index-prevents-start.md) leaves the log in `orphans/` without staging it, and `StagedWrites` read only the staging area.

**Fix.** The listing reads the orphans that are not stored first. They are exported, and exclude the lesser versions of the index.
A refusal was rejected: the retained index can hold the space that the staging needs, so the export is the way out.

**Not fixed.** A node that has not caught up cannot know what its peers have superseded. The command warns, and `TestKnownFaultExportBeforeTheCatchUpListsSupersededValues` shows it.

**Cost.** The export reads the orphan files.

**Test.** `cases/full_disks/export_on_full_disk_ignores_orphans.py`.
