# A changed row of an import hid an offline patch

**Found by** a model tester.

**Symptom.** A technician completed an order offline. An import without `--previous` changed its address meanwhile. The row won whole, and the completion was only a conflict.

**Cause.** The row was a put, which starts a new origin. The import refuses a patched key, but cannot see a patch that has not replicated.

**Fix.** In an import of documents the row is still a put with its own origin, and has the stamp `replaced`: the last 8 origins that rows have replaced, with the top-level members that those rows have changed.
A late patch of such an origin merges with only its edits, as that of an [undone put](late-patch-of-other-origin-after-revert.md) does. In a changed member the row's leaves stay beside them, so they become conflicts.
The stamps have no writer, so release 2bb644c takes the row for a put with ranks, and accepts its own next import.

The command asks for that with `documents=true` for the formats whose rows are documents. A line of operations stays a plain put, with its exact bytes.

**Other places.** A revert treats a replaced origin like an undone one, so it can undo a patch that has merged with a row. If its target is a late patch, it restores the row that would have merged with that.

**Failed attempt.** The row kept the origin, with edits of the leaves that differ. The case passed, but:

- 2bb644c takes any version with a writer for patched, so its own next import of that key got 412, and `fourth_release_syncs_with_current` failed.
- It applied to every import, and a changed row took twice the CPU time and the space. `missing_bases_repeat_received_packs` received 2.7 to 4.5 MB instead of 2.4.

**Rejected.**

- The old origin in `undone`. An offline patch would replace a changed leaf without a conflict.
- One identity for a whole chain of rows. A patched row of a concurrent import would merge with only its edits, and its other members would vanish.

**Still open.** The patch is a conflict as a whole, as before, after a line of operations without that parameter, behind over 8 changed rows, on a node of 2bb644c, and once such a node has patched the row.

**Cost.** About 110 B per changed row, and 30 B for each of up to 7 earlier ones. Each read of that key parses it. New and unchanged rows cost nothing. A patch of one leaf of a nested object conflicts with the row if that has changed another leaf of the same top-level member.

**Tests.** `plain_import_hides_offline_patch`, `TestOfflinePatchMergesWithChangedRows`, `TestLatePatchOfAReplacedRowGivesWhatAPatchOfTheLastRowWould`, `TestOfflinePatchStaysWholeIfNoLeafCanReportItsConflictWithARow`, `TestRevertOfARowKeepsOfflinePatches`, `TestRevertUndoesAPatchThatHasMergedWithARow`, `fourth_release_imports_over_stamped_row`.
