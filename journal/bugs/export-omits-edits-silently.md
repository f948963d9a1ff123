# An export omitted edits without a warning, or could not be imported

**Found by** two model testers.

**Symptom.** An edit that had lost to a delete was omitted silently. A merge of over 1 MiB was refused only by the import. An import of `export --conflicts` dropped the merged members of the losing version.

**Cause.** The warning counted the lines of the scan, which has none for a deleted key. Nothing checked their size. Each key of `--conflicts` ended with its raw winner.

**Fix.** The export also lists the conflicts of its range, and warns of each line that an import would refuse. `--conflicts` ends a patched key with its merged document and its ranks.

**Other places.** A merge of over 1 MiB still cannot be imported: no version holds it, and a put starts a new origin. A CAR file or a backup keeps it.

**Cost.** An export makes a second pass, over the conflicts.

**Tests.** `export_omits_edit_behind_delete_silently.py`, `export_of_large_merge_is_refused_by_import.py` and `conflict_export_import_drops_merged_edit.py` in `cases/imports`.
