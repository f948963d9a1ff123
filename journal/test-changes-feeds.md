# Tests that the fixes of feeds and rebuilds have changed

These verdicts are those of a model reviewer who had not written the changes. They are from reading the differences; no fix was undone.

| Test | Change | Verdict |
|---|---|---|
| `TestRevocationEndsWritesAndReportsWhatIsSaved` | The saved put must end with a timeout, and no longer with 401. | The old expectation was wrong: 401 invites the repeat of a saved addition. As strict: each call has one permitted class, the import still needs 401, and both messages must now name the revocation. |
| `rebuild_drops_edits_of_logged_bases` | Its set-up waits up to 10 s for the log line of an installation. | As strict. The line is still required, and the verdict is unchanged. |
| `watches_of_merges_exceed_memory` | It is scheduled as `long`. | The script is unchanged, and CI still runs it. |
| `scanned_mirror_revives_deleted_order` | It is restored, and expected to fail. | Only its import path and the commit in its docstring differ from the removed script. |
