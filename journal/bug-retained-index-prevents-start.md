# A retained index can prevent a start (not fixed)

**Found by** a model tester of [the retention of a damaged index](bug-damaged-table-discards-pruned-index.md).

**Symptom.** A pruned tablet with a damaged index, a log of 30 MiB and 2 MB of free space fails each start. It starts with 35 MB.

**Cause.** The salvage of the log needs space that the removal of the index used to free. Only a running replica can ask a peer whether that index may be removed.

**Not fixed.** A removal without that proof may delete the only copy of values. A fix needs a replica that connects before its salvage, which has not been attempted.
`cases/retained_index_prevents_start.py` is an expected failure.

**A related report.** A relay that has filled its holes also refuses to start with a damaged index. That is intended: filled blocks are values of the index, so its log is not whole.
