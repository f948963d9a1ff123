# `export --staged` did not tell its user what it omitted

**Found by** a reading of the known issues.

**How it showed.** Next to a retained index, the export omits writes that may be purged or are below a live version. Only the node's log said so, and an operator who followed the runbook then deleted that index.

**Cause.** The counts are known only at the end of the stream, which had no field for them.

**Fix.** The response has two HTTP trailers, and the command prints each count above 0 as a warning. A last line in the body would break the import of earlier releases.

**Cost.** Two more public calls. A proxy that removes trailers hides the counts.

**Test.** `cases/staged_export_hides_omissions.py`.
